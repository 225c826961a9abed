<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>CUSTOMER-0001</MsgId>
      <CreDtTm>2027-01-08T09:00:00Z</CreDtTm>
      <NbOfTxs>2</NbOfTxs>
      <TtlIntrBkSttlmAmt Ccy="EUR">1000.00</TtlIntrBkSttlmAmt>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
      <InstgAgt><FinInstnId><BICFI>B001ZZT0</BICFI></FinInstnId></InstgAgt>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>0001</EndToEndId>
        <UETR>a81d4e62-70f3-4c95-8b2e-3f6c09d7e1a4</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">980.5</IntrBkSttlmAmt>
      <InstdAmt Ccy="USD">1060.00</InstdAmt>
      <ChrgBr>SHAR</ChrgBr>
      <Dbtr><Nm>Example Importer</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>B005ZZT0</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>B002ZZT0</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Example Exporter</Nm></Cdtr>
    </CdtTrfTxInf>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>0002</EndToEndId>
        <UETR>6f2b98c3-d41a-47e0-a5d9-b10e84c3f276</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">19.50</IntrBkSttlmAmt>
      <InstdAmt Ccy="USD">21.08</InstdAmt>
      <ChrgBr>SHAR</ChrgBr>
      <IntrmyAgt1><FinInstnId><BICFI>B003ZZT0</BICFI></FinInstnId></IntrmyAgt1>
      <Dbtr><Nm>Example Importer</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>B005ZZT0</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>B002ZZT0</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Example Exporter</Nm></Cdtr>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
