<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08">
  <FICdtTrf>
    <GrpHdr>
      <MsgId>TREASURY-0001</MsgId>
      <CreDtTm>2027-01-08T23:30:00-05:00</CreDtTm>
      <NbOfTxs>3</NbOfTxs>
      <CtrlSum>45001250.07</CtrlSum>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <InstrId>TREASURY-1</InstrId>
        <EndToEndId>INV-1</EndToEndId>
        <UETR>5b0e7c1a-93d4-4f26-8a71-c2e94d60b3f8</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">1250.00</IntrBkSttlmAmt>
      <Dbtr><FinInstnId><BICFI>B001ZZT0</BICFI></FinInstnId></Dbtr>
      <Cdtr><FinInstnId><BICFI>B002ZZT0XXX</BICFI></FinInstnId></Cdtr>
    </CdtTrfTxInf>
    <CdtTrfTxInf>
      <PmtId>
        <InstrId>TREASURY-2</InstrId>
        <EndToEndId>INV-2</EndToEndId>
        <UETR>e47a2d90-1c6b-4b3e-9f05-7d8a31c5e624</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="USD">0.07</IntrBkSttlmAmt>
      <Dbtr><FinInstnId><BICFI>B001ZZT0</BICFI></FinInstnId></Dbtr>
      <Cdtr><FinInstnId><BICFI>B003ZZT0</BICFI></FinInstnId></Cdtr>
    </CdtTrfTxInf>
    <CdtTrfTxInf>
      <PmtId>
        <InstrId>TREASURY-3</InstrId>
        <EndToEndId>INV-3</EndToEndId>
        <UETR>0c9f63b7-5e28-4a1d-b640-98d2f7a41e53</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="JPY">45000000</IntrBkSttlmAmt>
      <Dbtr><FinInstnId><BICFI>B001ZZT0</BICFI></FinInstnId></Dbtr>
      <Cdtr><FinInstnId><BICFI>B004ZZT0</BICFI></FinInstnId></Cdtr>
    </CdtTrfTxInf>
  </FICdtTrf>
</Document>
