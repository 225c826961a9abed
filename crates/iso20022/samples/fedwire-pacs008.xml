<?xml version="1.0" encoding="UTF-8"?>
<FedwireFundsIncoming xmlns="urn:fedwirefunds:incoming:v001">
  <FedwireFundsIncomingMessage>
    <FedwireFundsCustomerCreditTransfer>
      <AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.03">
        <Fr><FIId><FinInstnId><ClrSysMmbId><MmbId>100000001</MmbId></ClrSysMmbId></FinInstnId></FIId></Fr>
        <To><FIId><FinInstnId><ClrSysMmbId><MmbId>100000002</MmbId></ClrSysMmbId></FinInstnId></FIId></To>
        <BizMsgIdr>20270108SOURCE01000001</BizMsgIdr>
        <MsgDefIdr>pacs.008.001.08</MsgDefIdr>
        <BizSvc>PROD</BizSvc>
        <CreDt>2027-01-08T09:00:00-05:00</CreDt>
      </AppHdr>
      <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
        <FIToFICstmrCdtTrf>
          <GrpHdr>
            <MsgId>20270108SOURCE01000001</MsgId>
            <CreDtTm>2027-01-08T09:00:00-05:00</CreDtTm>
            <NbOfTxs>1</NbOfTxs>
            <SttlmInf><SttlmMtd>CLRG</SttlmMtd><ClrSys><Cd>FDW</Cd></ClrSys></SttlmInf>
          </GrpHdr>
          <CdtTrfTxInf>
            <PmtId>
              <EndToEndId>NOTPROVIDED</EndToEndId>
              <UETR>9b41e0d6-27c3-4f58-a6b0-d18e53c97f02</UETR>
            </PmtId>
            <PmtTpInf><LclInstrm><Prtry>CTRC</Prtry></LclInstrm></PmtTpInf>
            <IntrBkSttlmAmt Ccy="USD">123.45</IntrBkSttlmAmt>
            <IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt>
            <InstdAmt Ccy="USD">123.45</InstdAmt>
            <ChrgBr>SLEV</ChrgBr>
            <InstgAgt><FinInstnId><ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>100000001</MmbId></ClrSysMmbId></FinInstnId></InstgAgt>
            <InstdAgt><FinInstnId><ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>100000002</MmbId></ClrSysMmbId></FinInstnId></InstdAgt>
            <Dbtr><Nm>Example Debtor</Nm></Dbtr>
            <DbtrAgt><FinInstnId><ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>100000001</MmbId></ClrSysMmbId></FinInstnId></DbtrAgt>
            <CdtrAgt><FinInstnId><ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>100000002</MmbId></ClrSysMmbId></FinInstnId></CdtrAgt>
            <Cdtr><Nm>Example Creditor</Nm></Cdtr>
          </CdtTrfTxInf>
        </FIToFICstmrCdtTrf>
      </Document>
    </FedwireFundsCustomerCreditTransfer>
  </FedwireFundsIncomingMessage>
</FedwireFundsIncoming>
