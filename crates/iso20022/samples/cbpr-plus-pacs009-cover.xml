<?xml version="1.0" encoding="UTF-8"?>
<Envelope>
  <AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02">
    <Fr><FIId><FinInstnId><BICFI>B001ZZT0XXX</BICFI></FinInstnId></FIId></Fr>
    <To><FIId><FinInstnId><BICFI>B003ZZT0XXX</BICFI></FinInstnId></FIId></To>
    <BizMsgIdr>COV-0001</BizMsgIdr>
    <MsgDefIdr>pacs.009.001.08</MsgDefIdr>
    <BizSvc>swift.cbprplus.cov.02</BizSvc>
    <CreDt>9999-12-31T00:00:00+00:00</CreDt>
  </AppHdr>
  <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08">
    <FICdtTrf>
      <GrpHdr>
        <MsgId>COV-0001</MsgId>
        <!-- A translation from MT 202 COV has no creation time. -->
        <CreDtTm>9999-12-31T00:00:00+00:00</CreDtTm>
        <NbOfTxs>1</NbOfTxs>
        <SttlmInf><SttlmMtd>INDA</SttlmMtd></SttlmInf>
      </GrpHdr>
      <CdtTrfTxInf>
        <PmtId>
          <InstrId>COV-0001</InstrId>
          <EndToEndId>CUSTOMER-0001</EndToEndId>
          <UETR>c72a95e4-0d1b-4863-b5f9-4e86a03d21c7</UETR>
        </PmtId>
        <PmtTpInf><SvcLvl><Cd>G001</Cd></SvcLvl></PmtTpInf>
        <IntrBkSttlmAmt Ccy="EUR">777.</IntrBkSttlmAmt>
        <IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt>
        <InstgAgt><FinInstnId><BICFI>B001ZZT0XXX</BICFI></FinInstnId></InstgAgt>
        <InstdAgt><FinInstnId><BICFI>B003ZZT0XXX</BICFI></FinInstnId></InstdAgt>
        <Dbtr><FinInstnId><BICFI>B001ZZT0XXX</BICFI></FinInstnId></Dbtr>
        <Cdtr><FinInstnId><BICFI>B004ZZT0XXX</BICFI></FinInstnId></Cdtr>
        <UndrlygCstmrCdtTrf>
          <Dbtr><Nm>Example Debtor</Nm></Dbtr>
          <DbtrAgt><FinInstnId><BICFI>B001ZZT0XXX</BICFI></FinInstnId></DbtrAgt>
          <CdtrAgt><FinInstnId><BICFI>B004ZZT0XXX</BICFI></FinInstnId></CdtrAgt>
          <Cdtr><Nm>Example Creditor</Nm></Cdtr>
          <InstdAmt Ccy="EUR">800.00</InstdAmt>
        </UndrlygCstmrCdtTrf>
      </CdtTrfTxInf>
    </FICdtTrf>
  </Document>
</Envelope>
