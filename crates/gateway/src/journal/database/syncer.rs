//! Makes committed groups durable and completes their operations, while the worker runs the next group.

use std::{
    fs::File,
    sync::mpsc,
    thread::{Builder, Scope},
};

use anyhow::{Context, Result};

use super::{CommitCounter, Completion, Message};
use crate::journal::store::UnusedFiles;

#[derive(Default)]
pub struct Group {
    /// The count after its commit, if it has written a row.
    pub commit_count: Option<u64>,
    pub completions: Vec<Completion>,
    pub unused_files: Option<UnusedFiles>,
}

pub struct Syncer {
    groups: mpsc::Sender<Group>,
    results: mpsc::Receiver<Result<()>>,
    is_busy: bool,
}

impl Syncer {
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        write_ahead_log: File,
        counter: &'scope CommitCounter,
        messages: mpsc::Sender<Message>,
    ) -> Result<Self> {
        let ((groups, group_receiver), (result_sender, results)) = (mpsc::channel(), mpsc::channel());
        let complete_group = move |Group { commit_count, completions, unused_files }| {
            if let Some(count) = commit_count {
                write_ahead_log.sync_data()?;
                counter.write_count(count)?;
            }
            completions.into_iter().for_each(|complete| complete());
            if let Some(files) = unused_files {
                Builder::new().name("journal-delete".into()).spawn_scoped(scope, || files.remove_files())?;
            }
            Ok(())
        };
        let run = move || {
            for group in group_receiver {
                let _ = result_sender.send(complete_group(group));
                let _ = messages.send(Message::SyncEnd);
            }
        };
        Builder::new()
            .name("journal-sync".into())
            .spawn_scoped(scope, run)
            .context("cannot start a thread")?;
        Ok(Self { groups, results, is_busy: false })
    }

    /// Fails if the sync of the last group has failed.
    pub fn is_idle(&mut self) -> Result<bool> {
        if self.is_busy
            && let Ok(result) = self.results.try_recv()
        {
            self.is_busy = false;
            result?;
        }
        Ok(!self.is_busy)
    }

    pub fn wait_until_idle(&mut self) -> Result<()> {
        if std::mem::take(&mut self.is_busy) { self.results.recv()? } else { Ok(()) }
    }

    /// Call it only while [`Self::is_idle`], which keeps the completions in order.
    pub fn complete_group(&mut self, group: Group) -> Result<()> {
        if group.commit_count.is_none() && group.unused_files.is_none() {
            group.completions.into_iter().for_each(|complete| complete());
            return Ok(());
        }
        self.is_busy = true;
        self.groups.send(group).ok().context("the thread that syncs has panicked")
    }
}
