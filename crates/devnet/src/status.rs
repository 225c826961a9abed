//! Asks a node on loopback for its status.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use meridel_types::{
    api::{ClientFrame, MAX_RESPONSE_BYTES, NodeStatus, Request, Response, STREAM_PREAMBLE, ServerFrame},
    decode, encode,
};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) fn fetch_status(address: SocketAddr) -> Result<NodeStatus> {
    ensure!(address.ip().is_loopback(), "the stream listener {address} is not on loopback");
    let mut stream = TcpStream::connect_timeout(&address, STATUS_TIMEOUT)?;
    stream.set_read_timeout(Some(STATUS_TIMEOUT))?;
    let request = encode(&ClientFrame::Request { id: 0, request: Request::GetNodeStatus });
    stream.write_all(&[&STREAM_PREAMBLE[..], &(request.len() as u32).to_le_bytes(), &request].concat())?;

    let (mut preamble, mut length) = ([0; STREAM_PREAMBLE.len()], [0; 4]);
    stream.read_exact(&mut preamble)?;
    ensure!(preamble == STREAM_PREAMBLE, "{address} is not a stream listener of this version");
    stream.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    ensure!(length <= MAX_RESPONSE_BYTES, "the response has {length} bytes");
    let mut frame = vec![0; length];
    stream.read_exact(&mut frame)?;
    match decode(&frame)? {
        ServerFrame::Response { response: Response::NodeStatus(status), .. } => Ok(*status),
        ServerFrame::Response { response: Response::Error(error), .. } | ServerFrame::Close(error) => {
            bail!(error)
        }
        _ => bail!("the response is not a node status"),
    }
}
