//! Child processes that never outlive this process.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{Child, Command, ExitStatus},
    sync::{LazyLock, mpsc},
    thread,
};

use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, getpid, getppid, kill_process, set_parent_process_death_signal,
    waitid,
};

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// Linux sends the parent death signal when the spawning *thread* ends. So one thread that lives as
/// long as the process spawns every child.
static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::channel::<SpawnRequest>();
    thread::spawn(move || {
        for (mut command, reply) in requests {
            let _ = reply.send(command.spawn());
        }
    });
    sender
});

/// A child that is killed when this value is dropped. It is signalled only while it has not been
/// reaped, so its pid cannot belong to another process.
#[derive(Debug)]
pub(crate) struct Process {
    child: Child,
    is_paused: bool,
}

impl Process {
    pub(crate) fn spawn(mut command: Command) -> io::Result<Self> {
        // In its own process group, a child does not get the terminal's SIGINT before the parent.
        command.process_group(0);
        bind_to_parent(&mut command);
        let (reply, result) = mpsc::channel();
        SPAWNER.send((command, reply)).map_err(|_| io::Error::other("the spawner thread has ended"))?;
        let child = result.recv().map_err(io::Error::other)??;
        Ok(Self { child, is_paused: false })
    }

    pub(crate) fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub(crate) fn is_paused(&self) -> bool {
        self.is_paused
    }

    pub(crate) fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    pub(crate) fn send_signal(&mut self, signal: Signal) -> io::Result<()> {
        if self.get_exit_status().is_none() {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    /// Returns once every thread of the child has stopped.
    pub(crate) fn pause(&mut self) -> io::Result<()> {
        if !self.is_paused && self.get_exit_status().is_none() {
            let pid = Pid::from_child(&self.child);
            kill_process(pid, Signal::STOP)?;
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            rustix::io::retry_on_intr(|| waitid(WaitId::Pid(pid), options))?;
            self.is_paused = true;
        }
        Ok(())
    }

    pub(crate) fn resume(&mut self) -> io::Result<()> {
        self.is_paused = false;
        self.send_signal(Signal::CONT)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if self.child.kill().is_ok() {
            let _ = self.child.wait();
        }
    }
}

#[allow(unsafe_code)]
fn bind_to_parent(command: &mut Command) {
    let parent_pid = getpid();
    let set_death_signal = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have ended before the signal was set.
        if getppid() == Some(parent_pid) { Ok(()) } else { Err(rustix::io::Errno::SRCH.into()) }
    };
    // SAFETY: the closure makes two async-signal-safe system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(set_death_signal) };
}
