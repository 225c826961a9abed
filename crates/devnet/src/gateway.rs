//! A bank's gateway as a child process.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    os::unix::fs::OpenOptionsExt,
    path::Path,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use meridel_types::Hash;

use crate::{Node, process::Process};

/// Listens on a free loopback port, and is killed when this value is dropped.
#[derive(Debug)]
pub struct Gateway {
    process: Process,
    url: String,
    token: String,
}

impl Gateway {
    /// Writes `gateway.toml`, a new token and `gateway.log` in the directory of `node`. Returns once the gateway listens.
    pub fn start(program: &Path, node: &Node) -> Result<Self> {
        let directory = node.get_directory();
        let (config_path, log_path) = (directory.join("gateway.toml"), directory.join("gateway.log"));
        let token = Hash(rand::random()).to_string();
        let mut token_options = File::options();
        token_options.create(true).write(true).truncate(true).mode(0o600);
        token_options.open(directory.join("gateway.token"))?.write_all(token.as_bytes())?;
        fs::write(&config_path, "listen = \"127.0.0.1:0\"\ntokens = [\"gateway.token\"]\n")?;
        let (reader, writer) = std::io::pipe()?;
        let mut command = Command::new(program);
        command.args(["gateway", "--config"]).arg(config_path);
        command.stdin(Stdio::null()).stdout(writer).stderr(File::create(&log_path)?);
        let process =
            Process::spawn(command).with_context(|| format!("cannot start {}", program.display()))?;
        let line = BufReader::new(reader).lines().next().transpose()?.unwrap_or_default();
        let Some(url) = line.strip_prefix("ready ") else {
            bail!("the gateway of {} did not start: {}", node.get_bank(), fs::read_to_string(log_path)?);
        };
        Ok(Self { process, url: url.into(), token })
    }

    /// Returns once `/healthz` is 200, as a load balancer requires. That request waits for the gateway's first read.
    pub fn wait_until_healthy(&self, timeout: Duration) -> Result<()> {
        let (address, start) = (self.url.trim_start_matches("http://"), Instant::now());
        loop {
            let (mut stream, mut response) = (TcpStream::connect(address)?, String::new());
            stream.set_read_timeout(Some(timeout))?;
            write!(stream, "GET /healthz HTTP/1.1\r\nHost: {address}\r\n\r\n")?;
            BufReader::new(stream).read_line(&mut response)?;
            if response.starts_with("HTTP/1.1 200") {
                return Ok(());
            }
            ensure!(start.elapsed() < timeout, "after {timeout:?}, /healthz of {address} answers {response}");
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    pub fn get_url(&self) -> &str {
        &self.url
    }

    pub fn get_token(&self) -> &str {
        &self.token
    }

    pub fn get_pid(&self) -> u32 {
        self.process.get_pid()
    }
}
