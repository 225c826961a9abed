//! Log output on standard error.

use meridel_api::LogWriter;
use tracing::Level;

use crate::{LogConfig, LogFormat, LogLevel};

/// Installs the process's subscriber, unless the caller has installed one.
pub(crate) fn install_subscriber(config: LogConfig, writer: LogWriter) {
    let level = match config.level {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
        LogLevel::Trace => Level::TRACE,
    };
    let builder = tracing_subscriber::fmt().with_max_level(level).with_writer(move || writer.clone());
    let _ = match config.format {
        LogFormat::Text => builder.try_init(),
        LogFormat::Json => builder.json().flatten_event(true).try_init(),
    };
}
