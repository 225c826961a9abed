//! Derives the operations of one bank, and the events of its cluster, from a seed.

use meridel_types::Date;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{
    cluster::{ClusterEvent, START_MS},
    instruction::{Instruction, Intent, MessageId},
    operation::{ExtraColumn, OPENING_BALANCE, Operation, Request, Sender},
    relay::RelayMode,
};
use crate::payment_safety::{bank::Host, message::Format};

/// Seeds with the same quotient have the same events, so they can share a cluster.
pub const SEEDS_PER_CLUSTER: u64 = 16;
const EPISODES_PER_PHASE: usize = 3;

/// One list of operations for each event, which precedes it.
pub type Script = Vec<Vec<Operation>>;

pub fn list_events(seed: u64) -> &'static [ClusterEvent] {
    use ClusterEvent::*;
    let schedules: [&[ClusterEvent]; 4] = [
        &[Start, AdvanceDays(1), AdvanceDays(1), AdvanceDays(9)],
        &[Start, LeadDays(365), ResetTime, AdvanceDays(95)],
        &[Start, AdvanceDays(1), LeadDays(2), ResetTime, AdvanceDays(1)],
        &[Start, AdvanceDays(0), AdvanceDays(9), AdvanceDays(1)],
    ];
    schedules[(seed / SEEDS_PER_CLUSTER % 4) as usize]
}

pub fn generate_script(seed: u64) -> Script {
    let mut date = Date::from_unix_ms(START_MS);
    let dates = Vec::from_iter(list_events(seed).iter().map(|event| {
        if let ClusterEvent::AdvanceDays(day_count) = event {
            date.0 += day_count;
        }
        date
    }));
    let rng = StdRng::seed_from_u64(seed);
    let mut generator = Generator {
        focus: Focus::None,
        rng,
        today: date,
        next_date: date,
        requests: Vec::new(),
        id_count: 0,
    };
    let mut script = Vec::from_iter(dates.iter().map(|&today| {
        generator.today = today;
        generator.next_date = dates.iter().copied().find(|&date| date > today).unwrap_or(today);
        generator.generate_phase()
    }));
    use Operation::*;
    script.last_mut().unwrap().extend([
        CheckLiveness,
        DeleteJournal(Host::First),
        RepeatStopped,
        RepeatSettled,
    ]);
    script
}

/// Makes some meetings of operations likely in an episode. It excludes none.
#[derive(Clone, Copy, PartialEq)]
enum Focus {
    None,
    /// A payment is held or waits, and has copies under new ids in the same journal.
    Copies,
    /// A signed batch is delayed, while other clients use its id or its transfers.
    Race,
    Returns,
}

struct Generator {
    focus: Focus,
    rng: StdRng,
    today: Date,
    /// The day of a later phase, for payments that are held.
    next_date: Date,
    requests: Vec<Request>,
    id_count: u32,
}

impl Generator {
    fn draw(&mut self, percentage: u32) -> bool {
        self.rng.random_ratio(percentage, 100)
    }

    fn choose<T: Copy>(&mut self, elements: &[T]) -> T {
        *elements.choose(&mut self.rng).unwrap()
    }

    fn generate_phase(&mut self) -> Vec<Operation> {
        let mut operations = vec![Operation::AwaitPayments, Operation::RepeatStopped];
        for _ in 0..EPISODES_PER_PHASE {
            self.generate_episode(&mut operations);
        }
        operations.push(Operation::AwaitPayments);
        operations
    }

    /// An episode concerns one intent, so that its copies, corrections and cancellations meet.
    fn generate_episode(&mut self, operations: &mut Vec<Operation>) {
        self.focus = match self.rng.random_range(0..20) {
            0..5 => Focus::Copies,
            5..9 => Focus::Race,
            9..12 => Focus::Returns,
            _ => Focus::None,
        };
        let relay_mode = match self.rng.random_range(0..10) {
            _ if self.focus == Focus::Race => RelayMode::DelayPayments,
            1 => RelayMode::DelayPayments,
            2 => RelayMode::Disconnect,
            _ => RelayMode::Forward,
        };
        let mut old_requests = self.requests.clone();
        old_requests.retain(|request| match self.focus {
            Focus::None => true,
            Focus::Returns => request.instruction.intent.is_return,
            Focus::Copies | Focus::Race => false,
        });
        let (start_index, is_new) = (operations.len(), old_requests.is_empty() || self.draw(35));
        let first_request = if is_new {
            self.create_request()
        } else {
            let old_request = self.choose(&old_requests);
            self.vary_request(old_request)
        };
        let intent = first_request.instruction.intent;
        operations.extend((is_new && intent.is_return).then_some(Operation::SendCredit(intent)));
        operations.push(Operation::Send(first_request));
        let mut requests = vec![first_request];
        if matches!(self.focus, Focus::Copies | Focus::Race) && self.draw(80) {
            requests.push(self.vary_request(first_request));
            operations.push(Operation::Send(requests[1]));
        }
        for _ in 0..self.rng.random_range(2..8) {
            let preferred =
                if self.focus == Focus::Copies { first_request } else { *requests.last().unwrap() };
            let request = if self.draw(50) { preferred } else { self.choose(&requests) };
            let host = self.choose(&[Host::First, Host::Second]);
            let may_wait = request.queue || request.instruction.receive_amount.is_some();
            let operation = match self.rng.random_range(0..100) {
                0..38 => Operation::Send(self.vary_request(request)),
                38..52 if may_wait => {
                    Operation::Cancel(self.vary_spelling(request.instruction), self.draw(75).then_some(host))
                }
                38..68 => Operation::Withdraw(self.vary_spelling(request.instruction)),
                68..72 if may_wait => Operation::Fund(intent),
                72..76 if request.instruction.receive_amount.is_some() => {
                    Operation::SendCounterLeg(request.instruction)
                }
                68..80 => Operation::Send(self.create_limited_request()),
                _ => self.choose_fault(host),
            };
            if let Operation::Send(request) = operation
                && request.instruction.intent == intent
            {
                requests.push(request);
            }
            if self.draw(7) {
                operations.push(Operation::InterruptRequest(self.rng.random_range(1..40)));
            }
            operations.push(operation);
        }
        if relay_mode != RelayMode::Forward {
            let index = start_index + usize::from(self.focus != Focus::Race && self.draw(40));
            operations.insert(index, Operation::SetRelay(relay_mode));
            let index = self.rng.random_range(index + 2..=operations.len());
            operations.insert(index, Operation::SetRelay(RelayMode::Forward));
            operations.extend([Operation::ReleaseBatches, Operation::AwaitPayments]);
        }
        if operations[start_index..].contains(&Operation::Freeze) {
            operations.push(Operation::Unfreeze);
        }
        if operations[start_index..].contains(&Operation::RestoreBackup) && self.draw(85) {
            let sender = self.choose(&[Sender::Gateway, Sender::LimitedToken]);
            operations.extend([sender, Sender::Gateway].map(Operation::RepeatSuspended));
        }
        self.requests.extend(requests);
    }

    fn choose_fault(&mut self, host: Host) -> Operation {
        use Operation::*;
        match self.rng.random_range(0..20) {
            0..2 => KillGateway,
            2..9 => WriteBackup,
            9..15 => RestoreBackup,
            15..18 => DeleteJournal(host),
            18 => ReplacePaymentKey,
            _ => Freeze,
        }
    }

    fn create_id(&mut self) -> MessageId {
        self.id_count += 1;
        let number = self.id_count;
        let zero_count = self.choose(&[0, 2]);
        if self.draw(if self.focus == Focus::Race { 80 } else { 50 }) {
            MessageId::Numeric { number, zero_count }
        } else {
            MessageId::Text(number)
        }
    }

    fn create_instruction(&mut self, amount: u64) -> Instruction {
        let id = self.create_id();
        let intent = Intent { number: self.id_count, amount, has_transaction_id: false, is_return: false };
        Instruction::new(intent, id, self.today)
    }

    /// Three of these exceed the token's daily limit.
    fn create_limited_request(&mut self) -> Request {
        Request::new(self.create_instruction(250), Sender::LimitedToken)
    }

    fn create_request(&mut self) -> Request {
        let amount = self.choose(&[150, 280, 400]);
        let mut instruction = self.create_instruction(amount);
        instruction.intent.is_return = self.focus == Focus::Returns;
        let lacks_funds = !instruction.intent.is_return && self.draw(40);
        if lacks_funds {
            // Each is too large for the funds of the earlier ones.
            let amounts = self.requests.iter().map(|request| request.instruction.intent.amount);
            instruction.intent.amount = (6 * amounts.fold(OPENING_BALANCE, u64::max)).min(10_u64.pow(13));
        }
        if !instruction.intent.is_return {
            instruction.has_uetr = self.draw(if self.focus == Focus::Race { 50 } else { 70 });
            instruction.intent.has_transaction_id = self.draw(40);
            instruction.receive_amount = self.draw(25).then_some(100);
            instruction.row_count += u32::from(instruction.receive_amount.is_none() && self.draw(25));
            instruction.atomic = instruction.receive_amount.is_none() && self.draw(20);
        }
        if self.draw(if self.focus == Focus::Race { 10 } else { 25 }) {
            instruction.id = MessageId::Absent;
        }
        let dated_percentage = match self.focus {
            _ if lacks_funds => 20,
            Focus::Copies => 90,
            Focus::None => 50,
            Focus::Race | Focus::Returns => 15,
        };
        if self.draw(dated_percentage) {
            let date = self.choose(&[self.today, self.next_date, self.next_date, self.next_date]);
            (instruction.date, instruction.value_date) = (date, Some(date));
        }
        let sender = if self.draw(70) { Sender::Gateway } else { self.choose_sender() };
        let queue = self.draw(if lacks_funds { 85 } else { 10 });
        self.complete_request(instruction, sender, queue)
    }

    fn choose_sender(&mut self) -> Sender {
        use Sender::*;
        match self.rng.random_range(0..10) {
            0..5 => Gateway,
            5 => LimitedToken,
            6 => Submit(Host::First),
            7 | 8 => Submit(Host::Second),
            _ => Library,
        }
    }

    fn vary_spelling(&mut self, mut instruction: Instruction) -> Instruction {
        if self.draw(35) {
            instruction.id = instruction.id.change_spelling();
        }
        instruction
    }

    fn vary_request(&mut self, request: Request) -> Request {
        if self.focus == Focus::Copies && self.draw(60) {
            let instruction = Instruction { id: self.create_id(), ..request.instruction };
            return self.complete_request(instruction, Sender::Gateway, request.queue);
        }
        if self.focus == Focus::Race && self.draw(60) {
            let id = if self.draw(60) { request.instruction.id.change_spelling() } else { self.create_id() };
            let instruction = Instruction { id, discount: self.choose(&[0, 0, 10]), ..request.instruction };
            let sender =
                self.choose(&[Sender::Submit(Host::Second), Sender::Submit(Host::Second), Sender::Library]);
            return self.complete_request(instruction, sender, request.queue);
        }
        let mut instruction = self.vary_spelling(request.instruction);
        let is_payment = !instruction.intent.is_return;
        match self.rng.random_range(0..100) {
            0..33 => instruction.id = self.create_id(),
            33..38 => instruction.id = MessageId::Absent,
            38..41 if !self.requests.is_empty() => {
                instruction.id = self.requests.choose(&mut self.rng).unwrap().instruction.id
            }
            _ => {}
        }
        let has_new_id = instruction.id.change_spelling() != request.instruction.id
            && instruction.id != request.instruction.id;
        if self.draw(18) {
            instruction.discount = self.choose(&[0, 10, 20]);
        }
        if self.draw(8) || (instruction.date < self.today && self.draw(if has_new_id { 80 } else { 25 })) {
            let value_dates = [None, instruction.value_date.map(|_| self.today), Some(self.next_date)];
            instruction.value_date = self.choose(&value_dates);
            instruction.date = instruction.value_date.unwrap_or(self.today);
        }
        if is_payment {
            instruction.has_uetr ^= self.draw(if instruction.intent.has_transaction_id { 15 } else { 4 });
            instruction.atomic ^= self.draw(12);
            if self.draw(if instruction.receive_amount.is_some() { 35 } else { 4 }) {
                instruction.receive_amount = self.choose(&[None, None, None, Some(100), Some(110)]);
            }
            if self.draw(5) {
                instruction.row_count = 3 - instruction.row_count;
            }
            if instruction.receive_amount.is_some() {
                (instruction.row_count, instruction.atomic) = (1, false);
            }
        }
        let (sender, queue) = (self.choose_sender(), request.queue ^ self.draw(15));
        self.complete_request(instruction, sender, queue)
    }

    /// Chooses a format, and replaces what `sender` cannot express.
    fn complete_request(&mut self, instruction: Instruction, mut sender: Sender, queue: bool) -> Request {
        if sender == Sender::Library && !instruction.suits_library() {
            sender = Sender::Submit(Host::Second);
        }
        let format = match self.choose(instruction.list_formats()) {
            _ if sender == Sender::Library => Format::Json,
            Format::Json if !sender.is_gateway() => Format::Csv,
            format => format,
        };
        let extra_column = match self.rng.random_range(0..10) {
            0 | 1 if format == Format::Csv => ExtraColumn::Ignored,
            2 if format == Format::Csv => ExtraColumn::Undeclared,
            _ => ExtraColumn::Empty,
        };
        Request { instruction, sender, format, queue: queue && !instruction.atomic, extra_column }
    }
}
