//! The envelopes that are known to carry an instruction. Others quote one, as reports and copies do.

use roxmltree::{Document, Node};

use crate::{
    Reason, Rejection,
    element_rules::{Rule::*, Rules},
    xml_reader::{Element, find_outermost},
    xml_writer::NAMESPACE_PREFIX,
};

const IS_REPORT: &str = "the file is a report that only quotes a payment";

/// Applies to the root and to the children of each wrapper.
pub(crate) static ENVELOPE: Rules = &[
    // Plain wrappers, SOAP, SWIFTNet InterAct, nvlp.001 and head.003.
    (
        "Envelope envelope Message message Header Body Document Payload RequestPayload BusMsg BizMsg \
         BizMsgEnvlp BizData Hdr Doc Pyld",
        Wrapper(&ENVELOPE),
    ),
    (
        "FedwireFundsIncoming FedwireFundsIncomingMessage FedwireFundsOutgoing FedwireFundsOutgoingMessage \
         FedwireFundsCustomerCreditTransfer FedwireFundsFinancialInstitutionCreditTransfer FedNowIncoming \
         FedNowIncomingMessage FedNowOutgoing FedNowOutgoingMessage FedNowCustomerCreditTransfer \
         FedNowInstitutionCreditTransfer",
        Wrapper(&ENVELOPE),
    ),
    ("DataPDU", Wrapper(&ALLIANCE_DATA_UNIT)),
    ("FedwireFundsTechnicalHeader FedNowTechnicalHeader Signature", Descriptive),
    ("Fault", Refused(IS_REPORT)),
];

/// Like the wrappers of [`ENVELOPE`], for a return alone.
pub(crate) const RETURN_WRAPPERS: [&str; 2] = ["FedwireFundsPaymentReturn", "FedNowPaymentReturn"];

/// Version 2 of the XML format of Swift Alliance Access.
static ALLIANCE_DATA_UNIT: Rules = &[
    (
        "Header",
        Children(&[
            ("Message", Children(ALLIANCE_MESSAGE)),
            (
                "TransmissionReport DeliveryNotification DeliveryReport HistoryReport MessageStatus SessionStatus",
                Refused(IS_REPORT),
            ),
        ]),
    ),
    ("Body", Wrapper(&ENVELOPE)),
    ("Revision LAU", Descriptive),
];

const ALLIANCE_MESSAGE: Rules = &[
    ("MessageIdentifier", MessageType),
    ("SubFormat", Codes(&["Input"], "the network has delivered the message, so it is not one to send")),
    (
        "InterfaceInfo",
        Children(&[
            ("MessageContext", Codes(&["Original"], "the message is a copy or a report, not an instruction")),
            (
                "UserReference RoutingCode ValidationLevel IsModificationAllowed RoutingInstruction \
                 MessageCreator MessageNature ProductInfo Sumid ServiceURI MessageTypeURI",
                Descriptive,
            ),
        ]),
    ),
    (
        "NetworkInfo",
        Children(&[
            ("Service", Service),
            (
                "SWIFTNetNetworkInfo",
                Children(&[
                    ("RequestType", MessageType),
                    ("RequestSubtype", Service),
                    (
                        "Reference SWIFTRef SNLRef SnFQueueName SnFInputTime IsCopyRequested \
                         IsAuthNotificationRequested OverdueWarningTime OverdueWarningDelay",
                        Descriptive,
                    ),
                ]),
            ),
            (
                "Priority IsPossibleDuplicate DuplicateHistory IsNotificationRequested Network SessionNr SeqNr \
                 TransactionData",
                Descriptive,
            ),
        ]),
    ),
    ("Sender Receiver", Address),
    ("SenderReference Format SecurityInfo FileLogicalName ExpiryDateTime", Descriptive),
];

pub(crate) fn get_message_name<'a>(node: Node<'a, '_>) -> Option<&'a str> {
    node.tag_name().namespace()?.strip_prefix(NAMESPACE_PREFIX)
}

fn is_document(node: Node) -> bool {
    node.tag_name().name() == "Document" && get_message_name(node).is_some()
}

/// Finds the business application header, which is beside the message in the envelope.
pub(crate) fn find_application_header<'a>(tree: &'a Document) -> Result<Option<Element<'a>>, Rejection> {
    let mut headers =
        find_outermost(tree.root(), |node| is_document(node) || node.tag_name().name() == "AppHdr");
    headers.retain(|element| !is_document(element.0));
    if headers.len() > 1 {
        let cause = format!("the XML has {} AppHdr elements; one file is one message", headers.len());
        return Err(Reason::Malformed.with(cause));
    }
    Ok(headers.pop())
}

/// Finds the message in its envelope. A `Document` inside another one is only supplementary data.
pub(crate) fn find_document<'a>(tree: &'a Document) -> Result<Element<'a>, Rejection> {
    match find_outermost(tree.root(), is_document)[..] {
        [document] => Ok(document),
        [] => Err(Reason::Malformed.with(format!(
            "the XML has no Document element in a namespace such as {NAMESPACE_PREFIX}pacs.009.001.08; \
             check that xmlns binds the prefix that the elements use"
        ))),
        ref documents => Err(Reason::Malformed
            .with(format!("the XML has {} Document elements; one file is one message", documents.len()))),
    }
}
