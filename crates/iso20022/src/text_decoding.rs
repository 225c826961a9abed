//! Bytes to text, in the encoding that the caller or the file states. Nothing is guessed.

use std::{borrow::Cow, str::FromStr};

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
use quick_xml::events::Event;

use crate::{Reason, Rejection, rejection::quote_excerpt};

/// An encoding, parsed from a label such as `windows-1252` or `Shift_JIS`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TextEncoding(&'static Encoding);

impl FromStr for TextEncoding {
    type Err = Rejection;

    fn from_str(label: &str) -> Result<Self, Rejection> {
        // The library reads ASCII as windows-1252, which would be a guess for every other byte.
        let is_ascii = ["ascii", "us-ascii"].iter().any(|ascii| label.trim().eq_ignore_ascii_case(ascii));
        let encoding =
            if is_ascii { Some(UTF_8) } else { Encoding::for_label_no_replacement(label.as_bytes()) };
        encoding.map(Self).ok_or_else(|| {
            let label = quote_excerpt(label);
            Reason::Malformed.with(format!("the declared encoding {label} is not supported; use UTF-8"))
        })
    }
}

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
            Ok(String::from_utf8_lossy(&label).parse::<TextEncoding>()?.0.output_encoding())
        }
        _ => Ok(UTF_8),
    }
}

/// As in RFC 7303, a byte-order mark takes precedence over `encoding`, and that over an XML declaration.
pub fn decode_text(bytes: &[u8], encoding: Option<TextEncoding>) -> Result<Cow<'_, str>, Rejection> {
    if bytes.starts_with(b"PK\x03\x04") || bytes.starts_with(b"\xd0\xcf\x11\xe0") {
        return Err(Reason::Malformed.with("the file is a workbook or an archive; save it as CSV UTF-8"));
    }
    let encoding = encoding.map_or_else(|| read_declared_encoding(bytes), |encoding| Ok(encoding.0))?;
    let (text, encoding, has_errors) = encoding.decode(bytes);
    if has_errors || text.contains('\0') {
        let invalid_offset = text.find([char::REPLACEMENT_CHARACTER, '\0']).unwrap_or(0);
        return Err(Reason::Malformed.with(format!(
            "line {} is not valid {} text; save the file as UTF-8, or state its encoding with \
             --encoding or the charset parameter of Content-Type",
            text[..invalid_offset].matches('\n').count() + 1,
            encoding.name()
        )));
    }
    // A single-byte encoding accepts any bytes, so a wrong label would change the text without an error.
    if encoding.is_ascii_compatible()
        && encoding != UTF_8
        && !bytes.is_ascii()
        && str::from_utf8(bytes).is_ok()
    {
        return Err(Reason::Malformed.with(format!(
            "the declared encoding is {}, but the file is also valid UTF-8 with other characters, so its \
             text is ambiguous; save it as UTF-8 and declare that",
            encoding.name()
        )));
    }
    Ok(text)
}

/// Whether a reader without `encoding` would not decode `bytes` to `text`.
pub fn needs_encoding_option(bytes: &[u8], encoding: Option<TextEncoding>, text: &str) -> bool {
    encoding.is_some() && decode_text(bytes, None).ok().as_deref() != Some(text)
}
