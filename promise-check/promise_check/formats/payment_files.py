"""Writes the CSV, pacs.009 and pacs.004 files of docs/payment-files.md."""

import datetime

from promise_check.formats.batches import format_day
from promise_check.json_types import JsonObject
from promise_check.specification import DAY_MS


def format_amount(amount: int) -> str:
    return f"{amount // 100}.{amount % 100:02}"


def format_instant(time_ms: int, pattern: str = "%Y-%m-%dT%H:%M:%SZ") -> str:
    return datetime.datetime.fromtimestamp(time_ms // 1000, datetime.UTC).strftime(pattern)


def format_agent(name: str, bank: str) -> str:
    return f"<{name}><FinInstnId><BICFI>{bank}</BICFI></FinInstnId></{name}>"


def format_document(schema: str, root: str, message: JsonObject, transactions: list[str]) -> bytes:
    return (
        f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{schema}"><{root}><GrpHdr>'
        f"<MsgId>{message['batch_id']}</MsgId>"
        f"<CreDtTm>{format_instant(message['created_ms'])}</CreDtTm><NbOfTxs>{len(transactions)}</NbOfTxs>"
        f"<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>{''.join(transactions)}</{root}></Document>"
    ).encode()


def format_pacs009(message: JsonObject) -> bytes:
    """Returns the pacs.009 of `message`.

    Its earliest and latest times must be whole seconds of one UTC day.
    """
    times = "".join(
        f"<{name}>{format_instant(message[key], '%H:%M:%SZ')}</{name}>"
        for name, key in (("FrTm", "earliest_ms"), ("RjctTm", "latest_ms"))
        if message[key]
    )
    times = (
        times
        and f"<IntrBkSttlmDt>{format_instant(message['earliest_ms'], '%F')}</IntrBkSttlmDt>"
        f"<SttlmTmReq>{times}</SttlmTmReq>"
    )
    return format_document(
        "pacs.009.001.08",
        "FICdtTrf",
        message,
        [
            f"<CdtTrfTxInf><PmtId><EndToEndId>{transfer['reference']}</EndToEndId>"
            f"<TxId>{transfer['reference']}</TxId>"
            + (f"<UETR>{transfer['uetr']}</UETR>" if transfer["uetr"] else "")
            + f"""</PmtId><IntrBkSttlmAmt """
            f"""Ccy="{transfer["currency"]}">{format_amount(transfer["amount"])}</IntrBkSttlmAmt>{times}"""
            f"{format_agent('Dbtr', message['bank'])}"
            f"{format_agent('Cdtr', transfer['creditor'])}</CdtTrfTxInf>"
            for transfer in message["transfers"]
        ],
    )


def format_csv(message: JsonObject) -> bytes:
    batch_id, date = message["batch_id"].replace('"', '""'), format_day(message["created_ms"] // DAY_MS)
    return "".join(
        ["batch_id,date,creditor,currency,amount,reference,uetr\n"]
        + [
            f""""{batch_id}",{date},{transfer["creditor"]},{transfer["currency"]},"""
            f"""{format_amount(transfer["amount"])},{transfer["reference"]},{transfer["uetr"] or ""}\n"""
            for transfer in message["transfers"]
        ]
    ).encode()


def format_pacs004(message: JsonObject) -> bytes:
    (transfer,) = message["transfers"]
    return format_document(
        "pacs.004.001.09",
        "PmtRtr",
        message,
        [
            f"""<TxInf><OrgnlUETR>{transfer["reference"][4:]}</OrgnlUETR><RtrdIntrBkSttlmAmt """
            f"""Ccy="{transfer["currency"]}">{format_amount(transfer["amount"])}"""
            f"</RtrdIntrBkSttlmAmt>{format_agent('InstgAgt', message['bank'])}"
            f"{format_agent('InstdAgt', transfer['creditor'])}</TxInf>"
        ],
    )
