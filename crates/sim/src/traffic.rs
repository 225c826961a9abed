//! Counts the bytes that a node sends, by kind of message.

use std::{
    io::Write,
    mem::{Discriminant, discriminant},
};

use meridel_replica::Message;

use crate::MessageGroup;

struct KindTotal {
    key: (Discriminant<Message>, MessageGroup),
    name: String,
    byte_count: u64,
}

#[derive(Default)]
pub(crate) struct Traffic(Vec<KindTotal>);

/// Names the variant, and the kind if that says more, as in `Relay(Proposal)`.
fn build_name(message: &Message, kind: MessageGroup) -> String {
    // Formatting fails at the end of the buffer, long before the end of a large block.
    let mut prefix = [0; 32];
    _ = write!(&mut prefix[..], "{message:?}");
    let variant: String =
        prefix.into_iter().map(char::from).take_while(char::is_ascii_alphanumeric).collect();
    match message {
        Message::Relay(_) | Message::Vote(_) | Message::Aggregate(_) | Message::Certificate(_) => {
            format!("{variant}({kind:?})")
        }
        _ => variant,
    }
}

impl Traffic {
    pub fn add_message(&mut self, message: &Message, byte_count: u64) {
        let key = (discriminant(message), MessageGroup::from_message(message));
        match self.0.iter_mut().find(|total| total.key == key) {
            Some(total) => total.byte_count += byte_count,
            None => self.0.push(KindTotal { key, name: build_name(message, key.1), byte_count }),
        }
    }

    pub fn list_bytes(&self) -> impl Iterator<Item = (String, u64)> {
        self.0.iter().map(|total| (total.name.clone(), total.byte_count))
    }
}
