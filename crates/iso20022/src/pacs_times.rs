//! Converts the dates and times of a pacs message to a settlement window.

use jiff::{
    fmt::temporal::Pieces,
    tz::{AmbiguousTimestamp, TimeZone},
};
use meridel_types::Date;

use crate::{
    BusinessTimeZone, Reason, Rejection, SettlementWindow,
    pacs_elements::TimeField,
    rejection::quote_excerpt,
    settlement_window::{convert_date, convert_to_ms},
    xml_reader::Element,
};

const CENTRAL_EUROPEAN_TIME: &str = "CET-1CEST,M3.5.0,M10.5.0/3";

fn reject_value(element: Element, text: &str, form: &str) -> Rejection {
    let cause = format!("{} is {}, expected {form}", element.get_name(), quote_excerpt(text));
    element.add_location(Reason::Malformed.with(cause))
}

/// An `xs:date` may end with a UTC offset, which does not change the bank's business day.
pub(crate) fn read_value_date(element: Element) -> Result<Date, Rejection> {
    let text = element.read_text()?;
    let (date, offset) = text.split_at_checked("YYYY-MM-DD".len()).unwrap_or_default();
    let date = date.parse().ok().filter(|_| offset.is_empty() || offset.starts_with(['Z', '+', '-']));
    date.ok_or_else(|| reject_value(element, &text, "YYYY-MM-DD"))
}

/// Parses an `xs:dateTime`. `zone` applies if the text has no UTC offset.
fn parse_date_time(text: &str, zone: &TimeZone) -> Option<AmbiguousTimestamp> {
    // XML Schema writes the end of a day as 24:00:00.
    let (text, day_count) = match text.split_once("T24:00:00") {
        Some((date, rest)) => (format!("{date}T00:00:00{rest}"), 1),
        None => (text.to_owned(), 0),
    };
    let pieces = Pieces::parse(&text).ok().filter(|pieces| pieces.time_zone_annotation().is_none())?;
    let date = pieces.date().checked_add(jiff::Span::new().days(day_count)).ok()?;
    let zone = pieces.to_numeric_offset().map_or_else(|| zone.clone(), TimeZone::fixed);
    Some(zone.to_ambiguous_timestamp(date.to_datetime(pieces.time()?)))
}

struct WindowBuilder<'a> {
    window: SettlementWindow,
    zone: &'a BusinessTimeZone,
    creation_date: Date,
}

impl WindowBuilder<'_> {
    /// Without a value date, a time of day refers to the day of `CreDtTm`, and to no later day.
    fn select_day(&mut self) -> Date {
        self.window.value_date.unwrap_or_else(|| {
            self.window.restrict_to_day(self.creation_date, self.zone, "SttlmTmReq on the day of CreDtTm");
            self.creation_date
        })
    }

    fn add_limit(&mut self, field: TimeField, element: Element) -> Result<(), Rejection> {
        use TimeField::*;
        let text = element.read_text()?;
        let (date_time, form) = match field {
            ValueDate => return Ok(()),
            Earliest | Latest => (text.clone(), "YYYY-MM-DDThh:mm:ss with an optional UTC offset"),
            EarliestTimeOfDay | LatestTimeOfDay | LatestCentralEuropeanTime => {
                let day = convert_date(self.select_day());
                (format!("{day}T{text}"), "hh:mm:ss with an optional UTC offset")
            }
        };
        let zone = match field {
            LatestCentralEuropeanTime => TimeZone::posix(CENTRAL_EUROPEAN_TIME).expect("the rule is valid"),
            _ => self.zone.0.clone(),
        };
        let time = parse_date_time(&date_time, &zone).ok_or_else(|| reject_value(element, &text, form))?;
        let source = format_args!("{} {text}", element.get_name());
        // A local time that a clock change repeats or skips has two readings, and both must hold.
        // A valid time fails to convert only at the end of the year 9999.
        if matches!(field, Earliest | EarliestTimeOfDay) {
            self.window.restrict_earliest(time.later().map_or(u64::MAX, convert_to_ms), source);
        } else {
            self.window.restrict_latest(time.earlier().map_or(u64::MAX, convert_to_ms), source);
        }
        Ok(())
    }
}

pub(crate) fn build_window(
    time_fields: &[(TimeField, Element)],
    zone: &BusinessTimeZone,
    creation_date: Date,
) -> Result<SettlementWindow, Rejection> {
    let mut builder = WindowBuilder { window: SettlementWindow::default(), zone, creation_date };
    for &(_, element) in time_fields.iter().filter(|(field, _)| *field == TimeField::ValueDate) {
        builder.window.add_value_date(read_value_date(element)?, zone, element.get_name());
    }
    time_fields.iter().try_for_each(|&(field, element)| builder.add_limit(field, element))?;
    builder.window.check_consistency()?;
    Ok(builder.window)
}
