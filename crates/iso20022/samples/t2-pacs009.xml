<?xml version="1.0" encoding="UTF-8"?>
<Envelope>
  <AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.01">
    <Fr><FIId><FinInstnId><BICFI>B001ZZT0MCA</BICFI></FinInstnId></FIId></Fr>
    <To><FIId><FinInstnId><BICFI>B002ZZT0500</BICFI></FinInstnId></FIId></To>
    <BizMsgIdr>T2-20270108-0001</BizMsgIdr>
    <MsgDefIdr>pacs.009.001.08CORE</MsgDefIdr>
    <CreDt>2027-01-08T08:00:00Z</CreDt>
  </AppHdr>
  <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08">
    <FICdtTrf>
      <GrpHdr>
        <MsgId>NONREF</MsgId>
        <CreDtTm>2027-01-08T09:00:00.000+01:00</CreDtTm>
        <NbOfTxs>1</NbOfTxs>
        <SttlmInf><SttlmMtd>CLRG</SttlmMtd><ClrSys><Cd>TGT</Cd></ClrSys></SttlmInf>
      </GrpHdr>
      <CdtTrfTxInf>
        <PmtId>
          <InstrId>MM-0001</InstrId>
          <EndToEndId>NOTPROVIDED</EndToEndId>
          <UETR>3f6d1c52-8a07-4be9-91d3-60c5e7a24b18</UETR>
        </PmtId>
        <IntrBkSttlmAmt Ccy="EUR">5000</IntrBkSttlmAmt>
        <IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt>
        <SttlmPrty>HIGH</SttlmPrty>
        <SttlmTmReq><FrTm>07:00:00.000+01:00</FrTm><RjctTm>17:45:00.000+01:00</RjctTm></SttlmTmReq>
        <InstgAgt><FinInstnId><BICFI>B001ZZT0MCA</BICFI></FinInstnId></InstgAgt>
        <InstdAgt><FinInstnId><BICFI>B002ZZT0500</BICFI></FinInstnId></InstdAgt>
        <Dbtr><FinInstnId><BICFI>B001ZZT0XXX</BICFI></FinInstnId></Dbtr>
        <Cdtr><FinInstnId><BICFI>B002ZZT0XXX</BICFI></FinInstnId></Cdtr>
      </CdtTrfTxInf>
    </FICdtTrf>
  </Document>
</Envelope>
