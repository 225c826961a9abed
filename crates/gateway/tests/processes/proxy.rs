//! A TCP proxy whose connections can stall.

use std::{
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    sync::Arc,
    thread,
};

/// Returns the address of a proxy to `target`. Each direction of a connection discards its data while
/// `is_stalled` holds for the number of bytes that it has forwarded.
pub fn start_proxy(target: String, is_stalled: impl Fn(usize) -> bool + Clone + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for downstream in listener.incoming().map(|stream| Arc::new(stream.unwrap())) {
            let Ok(upstream) = TcpStream::connect(&target).map(Arc::new) else { continue };
            for (source, sink) in [(downstream.clone(), upstream.clone()), (upstream, downstream)] {
                let is_stalled = is_stalled.clone();
                thread::spawn(move || {
                    let _ = forward_bytes(&source, &sink, is_stalled);
                    sink.shutdown(std::net::Shutdown::Both)
                });
            }
        }
    });
    address
}

fn forward_bytes(
    mut source: &TcpStream,
    mut sink: &TcpStream,
    is_stalled: impl Fn(usize) -> bool,
) -> io::Result<()> {
    sink.set_nodelay(true)?;
    let (mut buffer, mut byte_count) = (vec![0; 64 << 10], 0);
    while let length @ 1.. = source.read(&mut buffer)? {
        if !is_stalled(byte_count) {
            sink.write_all(&buffer[..length])?;
            byte_count += length;
        }
    }
    Ok(())
}
