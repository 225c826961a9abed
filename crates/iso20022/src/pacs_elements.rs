//! The classification of every element that can carry an instruction. An element that is not listed
//! refuses its message, so a new version of a schema cannot add an instruction that is ignored.

use roxmltree::Node;

use crate::{
    Reason, Rejection,
    rejection::quote_excerpt,
    xml_reader::{Element, find_outermost},
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TimeField {
    ValueDate,
    Earliest,
    Latest,
    /// A time on the value date.
    EarliestTimeOfDay,
    LatestTimeOfDay,
    /// As `LatestTimeOfDay`, but the schema defines it as Central European Time.
    LatestCentralEuropeanTime,
}

#[derive(Clone, Copy)]
enum Rule {
    /// `pacs_file` maps it to the batch, or checks it.
    Mapped,
    /// As `Mapped`, for a code of which every value is accepted.
    AnyCode,
    /// Neither it nor its content changes whether, when or how much one member pays another.
    Descriptive,
    Time(TimeField),
    Children(Rules),
    /// The cause of the refusal.
    Refused(&'static str),
    /// The accepted codes, and the cause of the refusal of any other.
    Codes(&'static [&'static str], &'static str),
}

/// Each rule follows the element names to which it applies, separated by spaces.
type Rules = &'static [(&'static str, Rule)];

use Rule::*;
use TimeField::*;

const SETTLES_ELSEWHERE: &str = "the money moves outside this ledger, or by another message";

const BODY_NAMES: &str = "FIToFICstmrCdtTrf FICdtTrf FinInstnCdtTrf";

const DOCUMENT: Rules = &[(BODY_NAMES, Children(BODY))];

const BODY: Rules = &[
    ("GrpHdr", Children(GROUP_HEADER)),
    ("CdtTrfTxInf", Children(TRANSACTION)),
    ("SplmtryData", Descriptive),
];

const GROUP_HEADER: Rules = &[
    ("MsgId CreDtTm NbOfTxs CtrlSum TtlIntrBkSttlmAmt InstgAgt InstdAgt", Mapped),
    ("IntrBkSttlmDt", Time(ValueDate)),
    ("XpryDtTm", Time(Latest)),
    ("SttlmInf", Children(SETTLEMENT_INSTRUCTION)),
    ("PmtTpInf", Children(PAYMENT_TYPE)),
    ("BtchBookg", Descriptive),
];

const SETTLEMENT_INSTRUCTION: Rules = &[
    ("SttlmMtd", Codes(&["CLRG", "INDA", "INGA"], SETTLES_ELSEWHERE)),
    ("SttlmAcct", Refused("the money moves on that account, in an agent's own books")),
    (
        "InstgRmbrsmntAgt InstgRmbrsmntAgtAcct InstdRmbrsmntAgt InstdRmbrsmntAgtAcct ThrdRmbrsmntAgt \
         ThrdRmbrsmntAgtAcct",
        Refused(SETTLES_ELSEWHERE),
    ),
    ("ClrSys", Descriptive),
];

const PAYMENT_TYPE: Rules = &[
    ("ClrChanl", Codes(&["RTGS", "RTNS", "MPNS"], SETTLES_ELSEWHERE)),
    ("InstrPrty SvcLvl LclInstrm CtgyPurp", Descriptive),
];

const TRANSACTION: Rules = &[
    ("PmtId", Children(&[("InstrId EndToEndId TxId UETR", Mapped), ("ClrSysRef", Descriptive)])),
    ("IntrBkSttlmAmt InstgAgt InstdAgt Dbtr DbtrAgt IntrmyAgt1 CdtrAgt Cdtr", Mapped),
    ("IntrBkSttlmDt", Time(ValueDate)),
    ("XpryDtTm", Time(Latest)),
    (
        "SttlmTmReq",
        Children(&[
            ("FrTm", Time(EarliestTimeOfDay)),
            ("TillTm RjctTm", Time(LatestTimeOfDay)),
            ("CLSTm", Time(LatestCentralEuropeanTime)),
        ]),
    ),
    ("AddtlDtTm", Children(&[("XpryDtTm", Time(Latest)), ("AccptncDtTm PoolgAdjstmntDt", Descriptive)])),
    ("PmtTpInf", Children(PAYMENT_TYPE)),
    ("PmtSgntr", Refused("the ledger cannot verify a cryptographic condition of a payment")),
    ("SttlmPrty", AnyCode),
    // Times of earlier legs and of the customer's account.
    ("SttlmTmIndctn AccptncDtTm PoolgAdjstmntDt", Descriptive),
    // IntrBkSttlmAmt is the result of these.
    ("InstdAmt XchgRate AgrdRate ChrgBr ChrgsInf Tax UndrlygAllcn", Descriptive),
    // The parties and accounts of other legs.
    (
        "InitgPty UltmtDbtr DbtrAcct DbtrAgtAcct UltmtCdtr CdtrAcct CdtrAgtAcct IntrmyAgt1Acct IntrmyAgt2 \
         IntrmyAgt2Acct IntrmyAgt3 IntrmyAgt3Acct PrvsInstgAgt PrvsInstgAgtAcct PrvsInstgAgt1 \
         PrvsInstgAgt1Acct PrvsInstgAgt2 PrvsInstgAgt2Acct PrvsInstgAgt3 PrvsInstgAgt3Acct \
         UndrlygCstmrCdtTrf UndrlygFICdtTrf",
        Descriptive,
    ),
    // Information for the receiving bank.
    ("InstrForCdtrAgt InstrForNxtAgt Purp RgltryRptg RltdRmtInf RmtInf MndtRltdInf SplmtryData", Descriptive),
];

const APPLICATION_HEADER: Rules = &[
    ("BizMsgIdr", Mapped),
    ("BizPrcgDt", Time(Earliest)),
    ("CpyDplct", Codes(&["DUPL"], "the message is a copy for information, not an instruction")),
    ("CharSet Fr To MsgDefIdr BizSvc MktPrctc CreDt PssblDplct Prty Sgntr Rltd", Descriptive),
    // The header of SWIFT InterAct, which preceded head.001.
    ("From SvcName MsgName MsgRef CrDate Dup", Descriptive),
];

fn has_name(element: Element, names: &str) -> bool {
    names.split(' ').any(|name| name == element.get_name())
}

/// Returns the outermost transactions, except in supplementary data, which may quote another message.
fn list_transactions<'a>(parent: Node<'a, 'a>) -> impl Iterator<Item = Element<'a>> {
    let elements = find_outermost(parent, |node| has_name(Element(node), "CdtTrfTxInf SplmtryData"));
    elements.into_iter().filter(|&element| has_name(element, "CdtTrfTxInf"))
}

/// Refuses a file with a transaction that would go unpaid.
pub(crate) fn check_single_body(document: Element) -> Result<(), Rejection> {
    let mut bodies = document.list_all_children().filter(|&child| has_name(child, BODY_NAMES));
    let body = bodies.next().map(|body| body.0);
    if bodies.next().is_some() {
        return Err(
            Reason::Malformed.with("Document has more than one message body; one file is one message")
        );
    }
    for transaction in list_transactions(document.0.document().root()) {
        let misplaced = match transaction.0.parent() == body {
            true => list_transactions(transaction.0).next(),
            false => Some(transaction),
        };
        if let Some(element) = misplaced {
            let cause = format!("{} is not a child of the message body", element.format_path());
            return Err(Reason::Malformed.with(cause));
        }
    }
    Ok(())
}

/// What a message holds besides the fields of its batch.
#[derive(Default)]
pub(crate) struct Instructions<'a> {
    pub(crate) time_fields: Vec<(TimeField, Element<'a>)>,
}

impl<'a> Instructions<'a> {
    /// Also returns the refusal of a message with an instruction that the ledger cannot follow.
    pub(crate) fn collect(
        document: Element<'a>,
        header: Option<Element<'a>>,
    ) -> (Self, Result<(), Rejection>) {
        let (mut instructions, mut check) = (Self::default(), Ok(()));
        for (parent, rules) in
            header.map(|header| (header, APPLICATION_HEADER)).into_iter().chain([(document, DOCUMENT)])
        {
            instructions.add_time_fields(parent, rules);
            check = check.and_then(|()| Self::visit_children(parent, rules));
        }
        (instructions, check)
    }

    /// Adds the time fields below `parent`, whatever else it holds.
    fn add_time_fields(&mut self, parent: Element<'a>, rules: Rules) {
        for child in parent.list_all_children() {
            match rules.iter().find(|(names, _)| has_name(child, names)) {
                Some(&(_, Time(field))) => self.time_fields.push((field, child)),
                Some(&(_, Children(rules))) => self.add_time_fields(child, rules),
                _ => {}
            }
        }
    }

    fn visit_children(parent: Element<'a>, rules: Rules) -> Result<(), Rejection> {
        if let Some(text) = parent.list_texts().map(str::trim).find(|text| !text.is_empty()) {
            let cause =
                format!("{} has the text {}, expected elements", parent.get_name(), quote_excerpt(text));
            return Err(parent.add_location(Reason::Malformed.with(cause)));
        }
        parent.list_all_children().try_for_each(|child| {
            let rule = rules.iter().find(|(names, _)| has_name(child, names)).map(|&(_, rule)| rule);
            let reject = |reason: Reason, cause: &str| {
                Err(child.add_location(reason.with(format!("{} {cause}", child.format_path()))))
            };
            match rule {
                None => reject(Reason::Malformed, "is not a known element, and may be an instruction"),
                Some(Descriptive) => Ok(()),
                Some(_) if let Err(rejection) = child.check_namespace(parent) => {
                    Err(child.add_location(rejection))
                }
                // The first repeat ends the visit, so there is one search for each name.
                Some(Mapped) => parent
                    .find_element(child.get_name())
                    .map(drop)
                    .map_err(|rejection| child.add_location(rejection)),
                Some(AnyCode) => child.read_text().map(drop),
                Some(Time(_)) => Ok(()),
                Some(Children(rules)) => Self::visit_children(child, rules),
                Some(Refused(cause)) => reject(Reason::Other, &format!("is present, so {cause}")),
                Some(Codes(codes, cause)) => match child.read_text()? {
                    code if codes.contains(&code.to_ascii_uppercase().as_str()) => Ok(()),
                    code => reject(
                        Reason::Other,
                        &format!("is {}, expected {}: {cause}", quote_excerpt(&code), codes.join(" or ")),
                    ),
                },
            }
        })
    }
}
