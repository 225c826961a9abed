<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09">
  <PmtRtr>
    <GrpHdr>
      <MsgId>RETURN-0001</MsgId>
      <CreDtTm>2027-01-08T14:00:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <TxInf>
      <RtrId>RETURN-1</RtrId>
      <OrgnlGrpInf><OrgnlMsgId>TREASURY-0001</OrgnlMsgId><OrgnlMsgNmId>pacs.009.001.08</OrgnlMsgNmId></OrgnlGrpInf>
      <OrgnlEndToEndId>INV-1</OrgnlEndToEndId>
      <OrgnlUETR>5b0e7c1a-93d4-4f26-8a71-c2e94d60b3f8</OrgnlUETR>
      <OrgnlIntrBkSttlmAmt Ccy="EUR">1250.00</OrgnlIntrBkSttlmAmt>
      <OrgnlIntrBkSttlmDt>2027-01-07</OrgnlIntrBkSttlmDt>
      <RtrdIntrBkSttlmAmt Ccy="EUR">1245.00</RtrdIntrBkSttlmAmt>
      <IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt>
      <InstgAgt><FinInstnId><BICFI>B002ZZT0</BICFI></FinInstnId></InstgAgt>
      <InstdAgt><FinInstnId><BICFI>B001ZZT0XXX</BICFI></FinInstnId></InstdAgt>
      <RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf>
      <OrgnlTxRef>
        <IntrBkSttlmDt>2027-01-07</IntrBkSttlmDt>
        <SttlmInf><SttlmMtd>COVE</SttlmMtd></SttlmInf>
      </OrgnlTxRef>
    </TxInf>
  </PmtRtr>
</Document>
