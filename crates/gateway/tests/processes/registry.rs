//! The list of tests, which the linker collects. `#[test]` is not available, since this program has its own `main`.

use libtest_mimic::Trial;

pub struct TestCase {
    /// The function's path, which starts with the name of the crate.
    pub path: &'static str,
    pub run: fn(),
    pub is_ignored: bool,
}

#[linkme::distributed_slice]
pub static TEST_CASES: [TestCase];

macro_rules! register_test_case {
    ($is_ignored:literal, $(#[$attribute:meta])* fn $name:ident() $body:block) => {
        $(#[$attribute])*
        fn $name() $body

        #[allow(unsafe_code, reason = "linkme puts the static in a section of its own")]
        const _: () = {
            #[linkme::distributed_slice($crate::registry::TEST_CASES)]
            static TEST_CASE: $crate::registry::TestCase = $crate::registry::TestCase {
                path: concat!(module_path!(), "::", stringify!($name)),
                run: $name,
                is_ignored: $is_ignored,
            };
        };
    };
}

/// `#[apply(register_test!)]` replaces `#[test]`.
macro_rules! register_test {
    ($($function:tt)*) => { register_test_case!(false, $($function)*); };
}

/// `#[apply(register_benchmark!)]` registers a test that runs only with `--ignored`.
macro_rules! register_benchmark {
    ($($function:tt)*) => { register_test_case!(true, $($function)*); };
}

pub fn list_trials() -> Vec<Trial> {
    let build_trial = |&TestCase { path, run, is_ignored }| {
        let (_crate_name, name) = path.split_once("::").unwrap();
        let run_test = move || {
            run();
            Ok(())
        };
        Trial::test(name, run_test).with_ignored_flag(is_ignored)
    };
    let mut trials: Vec<Trial> = TEST_CASES.iter().map(build_trial).collect();
    assert!(!trials.is_empty(), "the linker has discarded TEST_CASES");
    trials.sort_by(|left, right| left.name().cmp(right.name()));
    trials
}
