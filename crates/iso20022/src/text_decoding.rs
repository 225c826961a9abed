//! Bytes to text, in the encoding that the file itself states. Nothing is guessed.

use std::borrow::Cow;

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
use quick_xml::events::Event;

use crate::{Reason, Rejection, rejection::quote_excerpt};

/// Returns the encoding of an XML declaration (XML 1.0, appendix F), else UTF-8.
fn read_declared_encoding(bytes: &[u8]) -> Result<&'static Encoding, Rejection> {
    match bytes.trim_ascii_start() {
        [b'<', 0, b'?', 0, ..] => Ok(UTF_16LE),
        [0, b'<', 0, b'?', ..] => Ok(UTF_16BE),
        xml @ [b'<', b'?', ..] => {
            let Ok(Event::Decl(declaration)) = quick_xml::Reader::from_reader(xml).read_event() else {
                return Ok(UTF_8);
            };
            let Some(Ok(label)) = declaration.encoding() else { return Ok(UTF_8) };
            // A declaration that is readable as ASCII is not in UTF-16, whatever it says.
            Encoding::for_label_no_replacement(&label).map(Encoding::output_encoding).ok_or_else(|| {
                let label = quote_excerpt(&String::from_utf8_lossy(&label));
                Reason::Malformed.with(format!("the declared encoding {label} is not supported; use UTF-8"))
            })
        }
        _ => Ok(UTF_8),
    }
}

/// A byte-order mark takes precedence over a declaration.
pub(crate) fn decode_text(bytes: &[u8]) -> Result<Cow<'_, str>, Rejection> {
    if bytes.starts_with(b"PK\x03\x04") || bytes.starts_with(b"\xd0\xcf\x11\xe0") {
        return Err(Reason::Malformed.with("the file is a workbook or an archive; save it as CSV UTF-8"));
    }
    let (text, encoding, has_errors) = read_declared_encoding(bytes)?.decode(bytes);
    if has_errors || text.contains('\0') {
        let invalid_offset = text.find([char::REPLACEMENT_CHARACTER, '\0']).unwrap_or(0);
        return Err(Reason::Malformed.with(format!(
            "line {} is not valid {} text; save the file with the encoding UTF-8",
            text[..invalid_offset].matches('\n').count() + 1,
            encoding.name()
        )));
    }
    Ok(text)
}
