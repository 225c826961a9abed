//! Checks openapi.yaml against the routes, and against the answers of a real gateway.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::fixture::*;

fn resolve_reference<'a>(document: &'a Value, value: &'a Value) -> &'a Value {
    value["$ref"].as_str().map_or(value, |reference| document.pointer(&reference[1..]).unwrap())
}

fn assert_schema(document: &Value, schema: &Value, instance: &Value) {
    assert!(schema.is_object(), "the document has no schema for {instance}");
    let root = json!({ "allOf": [schema], "components": document["components"] });
    let validator = jsonschema::draft202012::new(&root).unwrap();
    let errors = validator.iter_errors(instance).map(|error| format!("{}: {error}", error.instance_path));
    assert_eq!(Vec::from_iter(errors), [""; 0], "{instance}");
    assert!(!validator.is_valid(&json!({ "unknown": 1 })), "{schema} accepts anything");
}

#[apply(register_test!)]
fn document_matches_the_routes_and_their_answers() {
    let document: Value = serde_yaml_ng::from_str(include_str!("../../openapi.yaml")).unwrap();
    let paths = document["paths"].as_object().unwrap();
    // A router cannot list its paths.
    let routes = include_str!("../../src/http/mod.rs").split(".route(").skip(1);
    let routed_paths = BTreeSet::from_iter(routes.map(|rest| rest.split('"').nth(1).unwrap()));
    assert_eq!(routed_paths, paths.keys().map(String::as_str).collect());

    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    let mut payment = build_json("id", &[(1, 5), (2, 9_000_000_000_000)]);
    payment["transfers"][0]["reference"] = "INV-1".into();
    // The bank is the recipient of its own message.
    (0..2).for_each(|index| payment["transfers"][index]["creditor"] = "B001ZZT0".into());
    let assert_answer = |path: &str, method: &str, answer: Answer, status: u16| {
        assert_eq!(answer.status, status, "{method} {path}: {answer:?}");
        let responses = &paths[path][method]["responses"];
        let response = responses.get(status.to_string()).unwrap_or(&responses["default"]);
        let content = &resolve_reference(&document, response)["content"];
        match serde_json::from_str(&answer.text) {
            _ if content.get("application/octet-stream").is_some() => {
                assert_eq!(answer.text, payment.to_string())
            }
            Ok(body) => assert_schema(&document, &content["application/json"]["schema"], &body),
            Err(_) => assert!(content.as_object().unwrap().keys().any(|name| name != "application/json")),
        }
    };
    let schema = &paths["/v1/payments"]["post"]["requestBody"]["content"]["application/json"]["schema"];
    assert_schema(&document, schema, &payment);
    let held = add_elements(&build_pacs_without_uetrs("held", &[(3, 1)]), &format_value_date(9));
    for (answer, status) in [
        (gateway.post_json("deliver=true", &payment), 200),
        (gateway.post_xml("format=json", &held), 202),
        (
            gateway.post_json(
                "wait_ms=0&trade_id=T&receive_currency=USD&receive_amount=1",
                &build_json("leg", &[(5, 1)]),
            ),
            202,
        ),
        (gateway.post_json("", &build_json("id", &[(4, 1)])), 409),
        (gateway.post_json("", &build_json("zero", &[(4, 0)])), 422),
        (gateway.post_payment("", "text/plain", ""), 415),
    ] {
        assert_answer("/v1/payments", "post", answer, status);
    }

    wait_until(|| gateway.get_path("/v1/payments/leg").to_json()["transfers"][0]["reason"] == "queued");
    assert_answer("/v1/payments/{batch_id}", "get", gateway.get_path("/v1/payments/leg"), 202);

    for (path, operations) in paths {
        let target = path
            .replace("{batch_id}", "id")
            .replace("{position}", "0")
            .replace("{uetr}", &build_uetr(1).to_string());
        for method in ["get", "post", "put", "patch", "delete"] {
            let send_request = |query: &str, token: &str| {
                let request = ureq::http::Request::builder().method(&*method.to_uppercase());
                let request = request.uri(format!("{}{target}?{query}", gateway.url));
                let request = request.header("authorization", format!("Bearer {token}")).body("").unwrap();
                let mut response = gateway.agent.run(request).unwrap();
                Answer {
                    status: response.status().as_u16(),
                    text: response.body_mut().read_to_string().unwrap(),
                }
            };
            let Some(operation) = operations.get(method) else {
                assert_eq!(send_request("", PAY_TOKEN).status, 405, "{method} {path} is not documented");
                continue;
            };
            assert_eq!(
                send_request("", "").status == 401,
                operation["security"] != json!([]),
                "{method} {path}"
            );
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            let mut parameters =
                Vec::from_iter(parameters.map(|parameter| resolve_reference(&document, parameter)));
            parameters.retain(|parameter| parameter["in"] == "query");
            // The refusal of an unknown parameter lists the known ones.
            let refusal = send_request("unknown=1", PAY_TOKEN).text;
            let known = refusal.split_once("unknown field `unknown`").map_or("", |(_, rest)| rest);
            let names = parameters.iter().map(|parameter| &parameter["name"]);
            let names = names.chain(operation["x-refused-parameters"].as_array().into_iter().flatten());
            let names = names.map(|name| name.as_str().unwrap());
            assert_eq!(
                BTreeSet::from_iter(known.split('`').skip(1).step_by(2)),
                names.collect(),
                "{method} {path}"
            );
            if method == "get" {
                let format_pair = |parameter: &&Value| {
                    let value = parameter["example"].as_str()?.replace("2027-01-08", &get_date().to_string());
                    Some(format!("{}={value}", parameter["name"].as_str()?))
                };
                let query = Vec::from_iter(parameters.iter().filter_map(format_pair)).join("&");
                assert_answer(path, method, send_request(&query, READ_TOKEN), 200);
            }
        }
    }
    for (batch_id, status) in [("held", 200), ("leg", 200), ("id", 409), ("unknown", 404)] {
        assert_answer("/v1/payments/{batch_id}", "delete", gateway.withdraw_payment(batch_id), status);
    }
}
