//! Reads XML within limits, and navigates it by namespace and direct children.

use std::borrow::Cow;

use quick_xml::events::{Event, attributes::Attribute};
use roxmltree::{Document, Node, ParsingOptions};

use crate::{Reason, Rejection};

const MAX_DEPTH: usize = 64;
const MAX_ELEMENT_COUNT: usize = 2_000_000;
/// Bounds the tree's memory, including its text and comment nodes.
const MAX_NODE_COUNT: u32 = 5_000_000;
/// Over an element and its ancestors, because the work for an element is quadratic in the
/// namespace declarations in scope.
const MAX_ATTRIBUTE_COUNT: usize = 64;
/// For a prefix and its URI, which are compared again for each element and attribute in their scope.
const MAX_NAMESPACE_BYTES: usize = 512;
/// For the values that are read, because one in the group header is copied into every transfer.
const MAX_VALUE_BYTES: usize = 512;

fn reject_syntax(cause: impl std::fmt::Display) -> Rejection {
    // The cause may repeat a name of any length from the file.
    Reason::Malformed.with(format!("the XML is not well-formed: {:.200}", cause.to_string()))
}

fn is_long_namespace(attribute: Attribute) -> bool {
    attribute.key.as_namespace_binding().is_some()
        && attribute.key.as_ref().len() + attribute.value.len() > MAX_NAMESPACE_BYTES
}

/// Runs before the tree parser, which recurses for each level and has no such limits.
/// Returns the number of elements at the top level.
fn check_limits(text: &str) -> Result<usize, Rejection> {
    let reject = |limit: usize, unit: &str| {
        Err(Reason::TooLarge.with(format!("the XML has more than {limit} {unit}")))
    };
    let mut reader = quick_xml::Reader::from_str(text);
    let mut attribute_counts: Vec<usize> = Vec::new();
    let (mut element_count, mut root_count) = (0, 0);
    loop {
        let event = reader.read_event().map_err(|error| {
            let preceding = text.bytes().take(reader.error_position() as usize);
            reject_syntax(format_args!(
                "line {}: {error}",
                preceding.filter(|&byte| byte == b'\n').count() + 1
            ))
        })?;
        match &event {
            Event::Start(element) | Event::Empty(element) => {
                let own_count = element.attributes().with_checks(false).take(MAX_ATTRIBUTE_COUNT + 1).count();
                let attribute_count = attribute_counts.last().unwrap_or(&0) + own_count;
                element_count += 1;
                root_count += usize::from(attribute_counts.is_empty());
                if attribute_counts.len() == MAX_DEPTH {
                    return reject(MAX_DEPTH, "levels of nesting");
                } else if attribute_count > MAX_ATTRIBUTE_COUNT {
                    return reject(MAX_ATTRIBUTE_COUNT, "attributes on an element and its ancestors");
                } else if element.attributes().with_checks(false).flatten().any(is_long_namespace) {
                    return reject(MAX_NAMESPACE_BYTES, "bytes in a namespace declaration");
                } else if element_count > MAX_ELEMENT_COUNT {
                    return reject(MAX_ELEMENT_COUNT, "elements");
                } else if matches!(event, Event::Start(_)) {
                    attribute_counts.push(attribute_count);
                }
            }
            Event::End(_) => drop(attribute_counts.pop()),
            Event::DocType(_) => {
                return Err(Reason::Malformed.with("the XML has a DTD (DOCTYPE), which is not allowed"));
            }
            Event::Eof => return Ok(root_count),
            _ => {}
        }
    }
}

/// Checks the limits. File transfer interfaces deliver an `AppHdr` and its `Document` without a common
/// root, each of which may have an XML declaration, so such a sequence gets an envelope.
pub(crate) fn prepare_xml(text: &str) -> Result<PreparedXml<'_>, Rejection> {
    // The reader skips a byte-order mark without counting it in its positions.
    let text = text.trim_start().trim_start_matches('\u{feff}');
    if check_limits(text)? < 2 {
        return Ok(PreparedXml(text.into()));
    }
    let (mut reader, mut enclosed) = (quick_xml::Reader::from_str(text), String::from("<Envelope>"));
    loop {
        let start = reader.buffer_position() as usize;
        let event = reader.read_event().map_err(reject_syntax)?;
        if let Event::Start(element) = &event {
            reader.read_to_end(element.name()).map_err(reject_syntax)?;
        }
        let source = text.get(start..reader.buffer_position() as usize).unwrap_or_default();
        match event {
            Event::Eof => return Ok(PreparedXml((enclosed + "</Envelope>").into())),
            Event::Decl(_) => {}
            // Each of two concatenated files may have had a byte-order mark.
            _ => enclosed += source.trim_end_matches('\u{feff}'),
        }
    }
}

/// XML within the limits, with one root.
pub(crate) struct PreparedXml<'a>(Cow<'a, str>);

pub(crate) fn parse_xml<'a>(PreparedXml(text): &'a PreparedXml) -> Result<Document<'a>, Rejection> {
    let options =
        ParsingOptions { allow_dtd: false, nodes_limit: MAX_NODE_COUNT, ..ParsingOptions::default() };
    Document::parse_with_options(text, options).map_err(|error| match error {
        roxmltree::Error::NodesLimitReached => {
            Reason::TooLarge.with(format!("the XML has more than {MAX_NODE_COUNT} nodes"))
        }
        error => reject_syntax(error),
    })
}

#[derive(Clone, Copy)]
pub(crate) struct Element<'a>(pub(crate) Node<'a, 'a>);

impl<'a> Element<'a> {
    pub(crate) fn get_name(self) -> &'a str {
        self.0.tag_name().name()
    }

    pub(crate) fn get_namespace(self) -> &'a str {
        self.0.tag_name().namespace().unwrap_or_default()
    }

    /// A misplaced namespace declaration must not hide an instruction.
    pub(crate) fn check_namespace(self, parent: Self) -> Result<(), Rejection> {
        if self.get_namespace() == parent.get_namespace() {
            return Ok(());
        }
        Err(Reason::Malformed.with(format!("{} is not in the namespace of its parent", self.format_path())))
    }

    /// Returns the names of the parent and the element, shortened for a message.
    pub(crate) fn format_path(self) -> String {
        match self.0.parent_element() {
            Some(parent) => format!("{:.40}/{:.40}", parent.tag_name().name(), self.get_name()),
            None => format!("{:.40}", self.get_name()),
        }
    }

    /// Adds the number of the transaction that contains the element, if any does.
    pub(crate) fn add_location(self, rejection: Rejection) -> Rejection {
        let is_transaction = |node: &Node| node.tag_name().name() == "CdtTrfTxInf";
        let Some(transaction) = self.0.ancestors().find(is_transaction) else { return rejection };
        let number = transaction.prev_siblings().filter(is_transaction).count();
        rejection.add_location(format_args!("transaction {number}"))
    }

    pub(crate) fn list_all_children(self) -> impl Iterator<Item = Self> {
        self.0.children().filter(Node::is_element).map(Self)
    }

    /// Returns the direct children with this name, in any namespace.
    pub(crate) fn list_children(self, name: &str) -> impl Iterator<Item = Self> {
        self.list_all_children().filter(move |child| child.get_name() == name)
    }

    /// Follows a path such as `PmtId/UETR`. A repeated step is ambiguous, and so an error.
    pub(crate) fn find_element(self, path: &str) -> Result<Option<Self>, Rejection> {
        let mut current = self;
        for name in path.split('/') {
            let mut children = current.list_children(name);
            let Some(child) = children.next() else { return Ok(None) };
            if children.next().is_some() {
                return Err(
                    Reason::Malformed.with(format!("{} has more than one {name}", current.get_name()))
                );
            }
            child.check_namespace(current)?;
            current = child;
        }
        Ok(Some(current))
    }

    pub(crate) fn get_element(self, path: &str) -> Result<Self, Rejection> {
        self.find_element(path)?.ok_or_else(|| self.reject_missing(path))
    }

    pub(crate) fn list_texts(self) -> impl Iterator<Item = &'a str> {
        self.0.children().filter(Node::is_text).filter_map(|child| child.text())
    }

    /// Returns all of the element's text, which comments may split, without outer white space.
    pub(crate) fn read_text(self) -> Result<String, Rejection> {
        if self.0.first_element_child().is_some() {
            return Err(
                Reason::Malformed.with(format!("{} has a child element, expected text", self.get_name()))
            );
        }
        let text: String = self.list_texts().collect();
        if text.trim().len() > MAX_VALUE_BYTES {
            return Err(
                Reason::TooLarge.with(format!("{} has more than {MAX_VALUE_BYTES} bytes", self.get_name()))
            );
        }
        Ok(text.trim().to_owned())
    }

    pub(crate) fn find_text(self, path: &str) -> Result<Option<String>, Rejection> {
        Ok(self.find_element(path)?.map(Self::read_text).transpose()?.filter(|text| !text.is_empty()))
    }

    pub(crate) fn get_text(self, path: &str) -> Result<String, Rejection> {
        self.find_text(path)?.ok_or_else(|| self.reject_missing(path))
    }

    pub(crate) fn get_attribute(self, name: &str) -> Result<&'a str, Rejection> {
        let attribute = self.0.attributes().find(|other| other.name() == name && other.namespace().is_none());
        attribute.map(|attribute| attribute.value()).ok_or_else(|| self.reject_missing(name))
    }

    fn reject_missing(self, name: &str) -> Rejection {
        Reason::Malformed.with(format!("{} has no {name}", self.get_name()))
    }
}

/// Returns the outermost elements that satisfy `is_match`.
pub(crate) fn find_outermost<'a>(parent: Node<'a, 'a>, is_match: fn(Node) -> bool) -> Vec<Element<'a>> {
    let search = |child| if is_match(child) { vec![Element(child)] } else { find_outermost(child, is_match) };
    parent.children().filter(Node::is_element).flat_map(search).collect()
}
