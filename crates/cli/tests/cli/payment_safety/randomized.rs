//! Sends the same payments again and again, and different ones that look alike, through
//! random clients, formats and faults.
//!
//! A seed fixes the messages and the faults, but not the timing of the processes. The environment may
//! set `MERIDEL_TEST_SEEDS` (`FIRST..END`) for the long run, `MERIDEL_TEST_PROGRAM` to test another
//! `meridel`, and `MERIDEL_TEST_PYTHON` to add the Python client.

use std::{collections::BTreeMap, env, path::PathBuf, thread, time::Duration};

use meridel_types::{DAY_MS, Date};
use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

use super::{
    bank::{Bank, GatewayProcess, Host, SendOptions, Sender, VOTER_COUNT, get_report},
    checker::{Attempt, Findings, format_attempts},
    journal_damage::{Damage, apply_damage, delete_directory, write_backup},
    message::{Answer, Format, Message, Payment},
    similar::build_similar_message,
};
use crate::harness::{OPENING_BALANCE, PROGRAM};

const HOUR_S: i64 = 3600;
const DAY_S: i64 = 24 * HOUR_S;
/// 2030-03-01T08:00:00Z, so that a run does not depend on the date.
const START_MS: u64 = 1_898_582_400_000;
const CLOCK_ERRORS_S: [i64; 8] =
    [-400 * DAY_S, -9 * DAY_S, -DAY_S, -2 * HOUR_S, 2 * HOUR_S, DAY_S, 9 * DAY_S, 400 * DAY_S];
/// A library has only the ledger's duplicate window of seven days. The others remember 90.
const LIBRARY_RETRY_MS: u64 = 6 * DAY_MS;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    KillGateway,
    KillSenders,
    KillNode,
    KillEverything,
    /// Two of the four nodes are down during the step, and the gateway is then stopped or killed.
    Outage,
    WrongGatewayClock,
    AdvanceTime {
        duration_s: i64,
    },
    /// The journal is damaged after an outage, while it holds pending payments.
    DamageJournal(Host, Damage),
}

/// One round has every fault, in random order.
fn list_faults(rng: &mut StdRng) -> Vec<Fault> {
    use {Damage::*, Fault::*};
    let mut faults = vec![None; 12];
    faults.extend([KillGateway, KillSenders, WrongGatewayClock].repeat(3));
    faults.extend([KillNode, KillEverything, Outage]);
    faults.extend([17 * HOUR_S, DAY_S, 9 * DAY_S].map(|duration_s| AdvanceTime { duration_s }));
    let damages = [FlipAmountBit, FlipRandomBit, TruncateFile, DeleteFile, DeleteDirectory, RestoreBackup];
    faults.extend(damages.map(|damage| DamageJournal(Host::First, damage)));
    faults.push(DamageJournal(Host::Second, *damages.choose(rng).unwrap()));
    faults.shuffle(rng);
    faults
}

/// A payment with what limits its retries.
struct Obligation {
    payment: Payment,
    created_at_ms: u64,
}

struct Run {
    gateway: Option<GatewayProcess>,
    bank: Bank,
    rng: StdRng,
    /// Draws the similar payments, so that they do not change the other messages and the faults of a seed.
    similar_rng: StdRng,
    obligations: Vec<Obligation>,
    messages: Vec<Message>,
    attempts: Vec<Attempt>,
    /// The messages that the gateway has answered as pending, since its journal was last replaced.
    accepted_messages: Vec<Message>,
    /// By host.
    is_journal_damaged: [bool; 2],
    gateway_clock_error_s: i64,
    ledger_size: u64,
    violations: Vec<String>,
    log: String,
}

fn get_host(sender: Sender) -> Option<Host> {
    match sender {
        Sender::Gateway => Some(Host::First),
        Sender::Submit(host) => Some(host),
        Sender::RustLibrary | Sender::PythonLibrary => None,
    }
}

/// Generation of messages.
impl Run {
    /// Whether the documented guarantees cover sending `payment` through `sender` now.
    fn may_send(&self, sender: Sender, payment: &Payment) -> bool {
        let obligation = self.obligations.iter().find(|obligation| obligation.payment == *payment).unwrap();
        let age_ms = self.bank.clock.get_unix_ms() - obligation.created_at_ms;
        get_host(sender).is_some() || (payment.is_plain_transfer() && age_ms < LIBRARY_RETRY_MS)
    }

    fn create_payment(&mut self, sender: Sender) -> Payment {
        let mut payment = Payment::new(self.obligations.len());
        let (today, has_journal) = (self.bank.get_date(), get_host(sender).is_some());
        match self.rng.random_range(0..12) {
            0 => payment.amount += OPENING_BALANCE as u64,
            1..=3 => payment.uetr = None,
            4 | 5 if has_journal => {
                payment.transaction_id = Some(format!("TX-{}", self.obligations.len()));
                (payment.uetr, payment.value_date) = (None, Some(today));
            }
            6 | 7 if has_journal => {
                payment.value_date = Some(Date(today.0 - 1 + self.rng.random_range(0..3)))
            }
            _ => {}
        }
        let created_at_ms = self.bank.clock.get_unix_ms();
        self.obligations.push(Obligation { payment: payment.clone(), created_at_ms });
        payment
    }

    /// Prefers the newest elements, so that copies of one payment overlap in time.
    fn choose_recent<T: Clone>(&mut self, elements: &[T]) -> Option<T> {
        let count = if self.rng.random_bool(0.6) { 4 } else { elements.len() };
        elements[elements.len().saturating_sub(count)..].choose(&mut self.rng).cloned()
    }

    /// Returns a message under a new id, with new payments and with old ones that have their own identifier.
    fn create_message(&mut self, sender: Sender, date: Date) -> Message {
        let is_repeatable = |payment: &Payment| payment.uetr.is_some() || payment.transaction_id.is_some();
        let old_payments = self.obligations.iter().map(|obligation| obligation.payment.clone());
        let old_payments: Vec<_> =
            old_payments.filter(|payment| is_repeatable(payment) && self.may_send(sender, payment)).collect();
        let mut payments: Vec<Payment> = Vec::new();
        for _ in 0..*[1, 1, 2, 3].choose(&mut self.rng).unwrap() {
            let old_payment = self.choose_recent(&old_payments).filter(|_| self.rng.random_bool(0.4));
            let payment = old_payment.unwrap_or_else(|| self.create_payment(sender));
            let is_compatible = |other: &Payment| *other != payment && other.value_date == payment.value_date;
            if payments.iter().all(is_compatible) {
                payments.push(payment);
            }
        }
        // A library compares ids exactly, so only the other clients get ids that lose their zeros.
        let prefix = ["M-", "", "000"][self.rng.random_range(0..2 + usize::from(get_host(sender).is_some()))];
        let message =
            Message::new(&format!("{prefix}{}", 9000 + self.messages.len()), date, Format::Csv, payments);
        self.messages.push(message.clone());
        message
    }

    fn choose_attempt(&mut self, fault: Fault) -> (Sender, Message, SendOptions) {
        use Sender::*;
        let other_library = if self.bank.python.is_some() { PythonLibrary } else { RustLibrary };
        let senders = [
            Gateway,
            Gateway,
            Gateway,
            Submit(Host::First),
            Submit(Host::Second),
            RustLibrary,
            other_library,
        ];
        let sender = *senders.choose(&mut self.rng).unwrap();
        let clock_error_s =
            *CLOCK_ERRORS_S.choose(&mut self.rng).unwrap() * i64::from(self.rng.random_bool(0.2));
        let date = Date::from_unix_ms(self.bank.clock.add_offset(clock_error_s).get_unix_ms());

        let mut old_messages = self.messages.clone();
        old_messages.retain(|message| message.payments.iter().all(|payment| self.may_send(sender, payment)));
        old_messages.retain(|message| get_host(sender).is_some() || !message.batch_id.starts_with('0'));
        let retry = self.choose_recent(&old_messages).filter(|_| self.rng.random_bool(0.4));
        let mut message = retry.unwrap_or_else(|| self.create_message(sender, date));
        message.format = Format::Json;
        if get_host(sender).is_some() {
            if self.rng.random_bool(0.3) {
                message.date = date;
            }
            if self.rng.random_bool(0.3) {
                message.batch_id = message.batch_id.trim_start_matches('0').into();
            }
            let allows_json = sender == Gateway && message.payments.iter().all(Payment::is_plain_transfer);
            let formats = [Format::Csv, Format::Pacs008, Format::Pacs009, Format::Json];
            message.format = *formats[..3 + usize::from(allows_json)].choose(&mut self.rng).unwrap();
        }
        let kill_delay = Duration::from_micros(self.rng.random_range(0..40_000));
        let kill_delay = matches!(fault, Fault::KillSenders | Fault::KillEverything).then_some(kill_delay);
        (sender, message, SendOptions { timeout_s: 1, clock_error_s, kill_delay })
    }
}

/// Faults, and the operator's response to them.
impl Run {
    /// The documented response to a damaged journal.
    fn replace_journal(&mut self, host: Host, cause: &str) {
        self.log += &format!("  the journal of {host:?} is replaced: {}\n", cause.trim());
        if !std::mem::take(&mut self.is_journal_damaged[host as usize]) {
            self.violations.push(format!("a client failed with an intact journal: {cause}"));
        }
        if host == Host::First {
            self.gateway = None;
            self.accepted_messages.clear();
        }
        delete_directory(&self.bank.get_state_directory(host));
    }

    /// Starts the gateway unless it runs, and returns its URL.
    fn require_gateway(&mut self) -> String {
        if self.gateway.as_mut().is_some_and(|gateway| gateway.process.try_wait().unwrap().is_some()) {
            self.replace_journal(Host::First, &self.bank.read_gateway_log());
        }
        if self.gateway.is_none() {
            self.gateway = Some(self.bank.start_gateway(self.gateway_clock_error_s).unwrap_or_else(|log| {
                self.replace_journal(Host::First, &log);
                self.bank.start_gateway(self.gateway_clock_error_s).unwrap()
            }));
        }
        self.gateway.as_ref().unwrap().url.clone()
    }

    /// An accepted message has a report, or the gateway says that its journal is damaged.
    fn check_accepted_messages(&mut self, wait_s: u64) -> Vec<(Message, Vec<Answer>)> {
        let (url, mut reports) = (self.require_gateway(), Vec::new());
        for message in self.accepted_messages.clone() {
            match get_report(&url, &message, wait_s) {
                Ok(answers) => reports.push((message, answers)),
                Err(cause) if cause.starts_with("HTTP 404") => {
                    self.violations.push(format!("accepted and silently lost: batch {}", message.batch_id));
                    self.accepted_messages.retain(|other| other.batch_id != message.batch_id);
                }
                Err(cause) => {
                    self.replace_journal(Host::First, &cause);
                    break;
                }
            }
        }
        reports
    }

    fn damage_journal(&mut self, host: Host, damage: Damage) {
        let latest_messages = self.accepted_messages.iter().rev().take(3);
        let amounts: Vec<u64> =
            latest_messages.flat_map(|message| &message.payments).map(|payment| payment.amount).collect();
        // The damage depends on the file's contents, and must not change what the seed draws next.
        let mut rng = StdRng::seed_from_u64(self.rng.random());
        let description = apply_damage(damage, &self.bank.get_state_directory(host), &amounts, &mut rng);
        self.log += &format!("  {description}\n");
        self.is_journal_damaged[host as usize] = true;
        if host == Host::First && damage.replaces_directory() {
            self.accepted_messages.clear();
        }
        self.check_accepted_messages(0);
    }

    fn advance_time(&mut self, duration_s: i64) {
        self.gateway = None;
        self.bank.devnet.stop_all().unwrap();
        [Host::First, Host::Second]
            .map(|host| self.bank.get_state_directory(host))
            .iter()
            .for_each(|path| write_backup(path));
        self.bank.clock = self.bank.clock.add_offset(duration_s);
        self.bank.start_nodes();
    }

    /// Sends the messages at once, and meanwhile kills the processes that `fault` names.
    fn send_messages(&mut self, plans: &[(Sender, Message, SendOptions)], fault: Fault) -> Vec<Vec<Answer>> {
        let url = self.require_gateway();
        let kill_delay = Duration::from_micros(self.rng.random_range(0..20_000));
        let node = self.bank.devnet.get_node(self.rng.random_range(0..VOTER_COUNT));
        let (bank, gateway, url) = (&self.bank, &mut self.gateway, &url);
        thread::scope(|scope| {
            let threads: Vec<_> = plans
                .iter()
                .map(|(sender, message, options)| {
                    scope.spawn(move || bank.send_message(*sender, url, message, *options))
                })
                .collect();
            thread::sleep(kill_delay);
            match fault {
                Fault::KillGateway => *gateway = None,
                Fault::KillNode => node.kill(),
                Fault::KillEverything => {
                    *gateway = None;
                    bank.devnet.kill_all();
                }
                _ => {}
            }
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        })
    }

    fn record_attempts(&mut self, attempts: Vec<(Sender, Message, Vec<Answer>)>) {
        let ledger_sizes = (self.ledger_size, self.bank.read_ledger_size());
        self.ledger_size = ledger_sizes.1;
        for (sender, message, answers) in attempts {
            self.attempts.push(Attempt { sender, message, answers, ledger_sizes });
        }
    }

    fn is_reused_id(&self, message: &Message) -> bool {
        let is_settled = |attempt: &&Attempt| matches!(attempt.answers[0], Answer::Settled { .. });
        let mut settled = self.attempts.iter().filter(is_settled).map(|attempt| &attempt.message);
        settled.any(|other| other.batch_id == message.batch_id && other.payments != message.payments)
    }

    fn run_step(&mut self, fault: Fault) {
        self.log += &format!("attempt {} on {}: {fault:?}\n", self.attempts.len(), self.bank.get_date());
        let has_outage = matches!(fault, Fault::Outage | Fault::DamageJournal(..));
        match fault {
            Fault::AdvanceTime { duration_s } => self.advance_time(duration_s),
            Fault::WrongGatewayClock => {
                (self.gateway, self.gateway_clock_error_s) =
                    (None, *CLOCK_ERRORS_S.choose(&mut self.rng).unwrap());
                self.log += &format!("  the gateway's clock is wrong by {} s\n", self.gateway_clock_error_s);
            }
            _ if has_outage => {
                let first_index = self.rng.random_range(0..VOTER_COUNT);
                (first_index..first_index + 2)
                    .for_each(|index| self.bank.devnet.get_node(index % VOTER_COUNT).kill());
            }
            _ => {}
        }
        let mut plans: Vec<_> =
            (0..self.rng.random_range(3..=6)).map(|_| self.choose_attempt(fault)).collect();
        for number in self.attempts.len()..self.attempts.len() + 2 {
            let senders =
                [Sender::Gateway, Sender::Gateway, Sender::Submit(Host::First), Sender::Submit(Host::Second)];
            let sender = *senders.choose(&mut self.similar_rng).unwrap();
            let message =
                build_similar_message(&self.attempts, number, self.bank.get_date(), &mut self.similar_rng);
            plans.extend(
                message.map(|message| (sender, message, SendOptions { clock_error_s: 0, ..plans[0].2 })),
            );
        }
        let answers = self.send_messages(&plans, fault);
        let attempts: Vec<_> = std::iter::zip(plans, answers)
            .map(|((sender, message, _), answers)| (sender, message, answers))
            .collect();
        for (sender, message, answers) in &attempts {
            match (get_host(*sender), &answers[0]) {
                // The report on a reused id may become that of its first message.
                (_, Answer::Pending) if *sender == Sender::Gateway && !self.is_reused_id(message) => {
                    self.accepted_messages.push(message.clone())
                }
                (Some(host), Answer::Unknown(cause))
                    if cause.contains("damaged") && self.is_journal_damaged[host as usize] =>
                {
                    self.replace_journal(host, cause);
                    break;
                }
                _ => {}
            }
        }
        // The wrong clock lasts until the next restart.
        self.gateway_clock_error_s = 0;
        let is_graceful = self.rng.random_bool(0.5);
        if let Some(gateway) = self.gateway.take_if(|_| has_outage).filter(|_| is_graceful) {
            gateway.stop_gracefully();
        }
        if let Fault::DamageJournal(host, damage) = fault {
            self.damage_journal(host, damage);
        }
        self.bank.start_nodes();
        self.record_attempts(attempts);
    }

    /// After the faults, every accepted message ends, and every payment that can settle does.
    fn finish_payments(&mut self) {
        self.advance_time(3 * DAY_S);
        let reports = self.check_accepted_messages(30);
        for (message, _) in reports.iter().filter(|(_, answers)| answers.contains(&Answer::Pending)) {
            self.violations.push(format!("still pending: batch {}", message.batch_id));
        }
        // A stored report describes its message at the time that it ended.
        self.ledger_size = 0;
        self.record_attempts(
            reports.into_iter().map(|(message, answers)| (Sender::Gateway, message, answers)).collect(),
        );

        self.is_journal_damaged[Host::First as usize] = true;
        self.replace_journal(Host::First, "the last payments rely on the history alone");
        let url = self.require_gateway();
        let is_payable = |payment: &Payment| {
            payment.uetr.is_some() && payment.is_plain_transfer() && payment.amount < OPENING_BALANCE as u64
        };
        let payments =
            self.obligations.iter().map(|obligation| obligation.payment.clone()).filter(is_payable);
        let (mut attempts, Findings { settlements, .. }) =
            (Vec::new(), Findings::collect(&self.bank, &self.attempts, 0));
        for (index, payment) in payments.enumerate() {
            let message =
                Message::new(&format!("last-{index}"), self.bank.get_date(), Format::Json, vec![payment]);
            let answers = self.bank.send_message(Sender::Gateway, &url, &message, SendOptions::default());
            let has_lost_uetr = answers[0] == Answer::Rejected("DU03".into())
                && settlements.keys().any(|other| other.shares_uetr(&message.payments[0]))
                && !settlements.contains_key(&message.payments[0]);
            if !has_lost_uetr && !matches!(answers[0], Answer::Settled { .. } | Answer::Duplicate) {
                self.violations
                    .push(format!("cannot be paid: {:?} is {answers:?}", message.payments[0].reference));
            }
            attempts.push((Sender::Gateway, message, answers));
        }
        self.record_attempts(attempts);
    }
}

/// Counts the answers of each kind.
fn count_answers(attempts: &[Attempt]) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    for answer in attempts.iter().flat_map(|attempt| &attempt.answers) {
        let kind = format!("{answer:?}").chars().take_while(char::is_ascii_alphabetic).collect();
        *counts.entry(kind).or_default() += 1;
    }
    counts
}

/// Returns the violations. The rounds must advance time by less than the senders' 90 days.
fn run_seed(seed: u64, round_count: usize) -> Vec<String> {
    let program = env::var_os("MERIDEL_TEST_PROGRAM").map_or(PROGRAM.into(), PathBuf::from);
    let mut run = Run {
        gateway: None,
        bank: Bank::create(&program, START_MS),
        rng: StdRng::seed_from_u64(seed),
        similar_rng: StdRng::seed_from_u64(!seed),
        obligations: Vec::new(),
        messages: Vec::new(),
        attempts: Vec::new(),
        accepted_messages: Vec::new(),
        is_journal_damaged: [false; 2],
        gateway_clock_error_s: 0,
        ledger_size: 0,
        violations: Vec::new(),
        log: String::new(),
    };
    for _ in 0..round_count {
        list_faults(&mut run.rng).into_iter().for_each(|fault| run.run_step(fault));
    }
    run.finish_payments();
    let Findings { settlements, mut violations } = Findings::collect(&run.bank, &run.attempts, 0);
    run.bank.run_json("audit --config rust.toml");
    violations.append(&mut run.violations);
    let counts = count_answers(&run.attempts);
    for kind in ["Settled", "Duplicate", "Rejected", "Pending", "Unknown"] {
        violations.extend(
            (!counts.contains_key(kind)).then(|| format!("the run is too weak: no answer is {kind}")),
        );
    }
    let similar =
        Vec::from_iter(run.attempts.iter().filter(|attempt| attempt.message.batch_id.starts_with("similar")));
    let has_answer =
        |is_expected: fn(&Answer) -> bool| similar.iter().any(|attempt| is_expected(&attempt.answers[0]));
    if !has_answer(|answer| matches!(answer, Answer::Settled { .. }))
        || !has_answer(|answer| *answer == Answer::Rejected("DU03".into()))
    {
        violations
            .push("the run is too weak: expected similar payments that settle and that are DU03".into());
    }
    for first in &run.attempts {
        let is_success = |attempt: &Attempt| {
            attempt.sender == first.sender && matches!(attempt.answers[0], Answer::Settled { .. })
        };
        if !run.attempts.iter().any(is_success) {
            violations.push(format!("the run is too weak: {:?} settled nothing", first.sender));
            break;
        }
    }
    if !violations.is_empty() {
        println!("{}{}{}", run.log, format_attempts(&run.attempts), violations.join("\n"));
    }
    println!(
        "seed {seed}: {} attempts, {} payments settled, {} violations, answers {counts:?}",
        run.attempts.len(),
        settlements.len(),
        violations.len()
    );
    violations
}

#[test]
fn payments_settle_once_under_random_faults() {
    assert_eq!(run_seed(0, 1), [""; 0]);
}

#[test]
#[ignore = "takes about a minute for each seed"]
fn payments_settle_once_in_a_long_run() {
    let seeds = env::var("MERIDEL_TEST_SEEDS").unwrap_or("1..21".into());
    let (first, end) = seeds.split_once("..").expect("MERIDEL_TEST_SEEDS must be FIRST..END");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let failed_seeds: Vec<u64> = seeds.filter(|&seed| !run_seed(seed, 3).is_empty()).collect();
    assert_eq!(failed_seeds, [0; 0]);
}
