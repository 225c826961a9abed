//! Generates the files in vectors/, and checks the implementation against them.

#![cfg(not(meridel_simulated_signatures))]

#[path = "../common/mod.rs"]
mod common;
mod encodings;
mod ledger;
mod merkle;
mod queue;
mod signatures;

use serde::de::DeserializeOwned;
use serde_json::Value;

/// Returns the contents of the file `name`, which must equal `generated`.
fn load_vectors(name: &str, generated: &Value) -> Value {
    let path = format!("{}/../../vectors/{name}.json", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("MERIDEL_UPDATE_VECTORS").is_some() {
        std::fs::write(&path, format_vectors(generated)).unwrap();
    }
    let stored: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    assert!(stored == *generated, "{path} differs from the generated vectors: a format has changed");
    stored
}

/// Writes one case on each line.
fn format_vectors(vectors: &Value) -> String {
    let format_field = |(name, value): (&String, &Value)| match value {
        Value::Array(cases) => {
            let lines: Vec<_> = cases.iter().map(|case| format!("    {case}")).collect();
            format!("  \"{name}\": [\n{}\n  ]", lines.join(",\n"))
        }
        _ => format!("  \"{name}\": {value}"),
    };
    let fields: Vec<_> = vectors.as_object().unwrap().iter().map(format_field).collect();
    format!("{{\n{}\n}}\n", fields.join(",\n"))
}

fn parse<T: DeserializeOwned>(value: &Value) -> T {
    T::deserialize(value).unwrap()
}

fn get_cases<'a>(vectors: &'a Value, name: &str) -> &'a [Value] {
    let cases = vectors[name].as_array().unwrap();
    assert!(!cases.is_empty(), "{name} has no case");
    cases
}

fn parse_bytes(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}
