//! What the kernel knows about a TCP connection. Other systems than Linux report zero.

use std::os::fd::AsRawFd;
use std::time::Duration;

#[cfg(target_os = "linux")]
fn read_tcp_info(stream: &impl AsRawFd) -> libc::tcp_info {
    let mut info = std::mem::MaybeUninit::<libc::tcp_info>::zeroed();
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes. The struct holds only integers, so it is
    // also valid if the call fails and leaves it zeroed.
    unsafe {
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            info.as_mut_ptr().cast(),
            &mut length,
        );
        info.assume_init()
    }
}

/// Returns the kernel's estimate, which for a new connection is the time of its handshake.
#[cfg(target_os = "linux")]
pub fn read_round_trip_time(stream: &impl AsRawFd) -> Duration {
    Duration::from_micros(read_tcp_info(stream).tcpi_rtt.into())
}

/// Returns the segments that this end has sent again.
#[cfg(target_os = "linux")]
pub fn read_retransmission_count(stream: &impl AsRawFd) -> u32 {
    read_tcp_info(stream).tcpi_total_retrans
}

#[cfg(not(target_os = "linux"))]
pub fn read_round_trip_time(_: &impl AsRawFd) -> Duration {
    Duration::ZERO
}

#[cfg(not(target_os = "linux"))]
pub fn read_retransmission_count(_: &impl AsRawFd) -> u32 {
    0
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn an_accepted_connection_has_a_round_trip_time() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (stream, _) = listener.accept().unwrap();
        assert_ne!(read_round_trip_time(&stream), Duration::ZERO);
    }
}
