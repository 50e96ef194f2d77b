//! Measures the emulator's CPU time and delay error for 16 KiB range GETs on one thread (Linux).
//!
//! Usage: `range_get_cost CONNECTION_COUNT`. Each connection sends about 40 requests a second.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use lakeseek_emulator::{Distribution, Emulator, EmulatorConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const OBJECT_BYTES: usize = 512 << 20;
const RANGE_BYTES: usize = 16 << 10;
const LATENCY_MS: f64 = 25.0;
const DURATION: Duration = Duration::from_secs(5);

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let connection_count: usize = std::env::args()
        .nth(1)
        .ok_or("expected CONNECTION_COUNT")?
        .parse()?;
    let directory = tempfile::tempdir()?;
    std::fs::create_dir(directory.path().join("lake"))?;
    std::fs::write(
        directory.path().join("lake/object"),
        vec![0xff; OBJECT_BYTES],
    )?;
    let mut config = EmulatorConfig::new(directory.path());
    config.thread_count = 1;
    config.profile.latency = Distribution::Uniform {
        min_ms: LATENCY_MS,
        max_ms: LATENCY_MS,
    };
    let emulator = Emulator::start(config)?;

    let clients: tokio::task::JoinSet<_> = (0..connection_count)
        .map(|_| run_client(emulator.address()))
        .collect();
    let mut errors_ms = clients
        .join_all()
        .await
        .into_iter()
        .collect::<io::Result<Vec<_>>>()?
        .concat();
    errors_ms.sort_by(f64::total_cmp);
    let get_count = errors_ms.len();
    let [p1, p50, p99] = [1, 50, 99].map(|percentile| errors_ms[get_count * percentile / 100]);
    println!("GETs per second: {}", get_count as u64 / DURATION.as_secs());
    println!(
        "emulator CPU per GET: {:.1} us",
        read_emulator_cpu_ns()? / 1000.0 / get_count as f64
    );
    println!("delay error: p1 {p1:+.2} ms, p50 {p50:+.2} ms, p99 {p99:+.2} ms");
    Ok(())
}

/// Returns how much longer than `LATENCY_MS` each request took.
async fn run_client(address: SocketAddr) -> io::Result<Vec<f64>> {
    tokio::time::sleep(Duration::from_millis(rand::random_range(0..250))).await;
    let mut stream = tokio::net::TcpStream::connect(address).await?;
    // As long as the headers of a signed request.
    let padding = format!("x-amz-padding: {}\r\n", "x".repeat(80)).repeat(4);
    let mut buffer = Vec::with_capacity(2 * RANGE_BYTES);
    let mut errors_ms = Vec::new();
    let start_time = Instant::now();
    while start_time.elapsed() < DURATION {
        let first = rand::random_range(0..OBJECT_BYTES - RANGE_BYTES);
        let last = first + RANGE_BYTES - 1;
        buffer.clear();
        write!(
            buffer,
            "GET /lake/object HTTP/1.1\r\n{padding}range: bytes={first}-{last}\r\n\r\n"
        )?;
        let send_time = Instant::now();
        stream.write_all(&buffer).await?;
        buffer.clear();
        // The byte 0xff occurs only in the body.
        while buffer.len() < RANGE_BYTES || buffer[buffer.len() - RANGE_BYTES] != 0xff {
            if stream.read_buf(&mut buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        errors_ms.push(send_time.elapsed().as_secs_f64() * 1000.0 - LATENCY_MS);
    }
    Ok(errors_ms)
}

fn read_emulator_cpu_ns() -> Result<f64, Box<dyn std::error::Error>> {
    for thread in std::fs::read_dir("/proc/self/task")? {
        let directory = thread?.path();
        if std::fs::read_to_string(directory.join("comm"))?.trim() == "emulator" {
            let statistics = std::fs::read_to_string(directory.join("schedstat"))?;
            return Ok(statistics.split(' ').next().unwrap_or_default().parse()?);
        }
    }
    Err("no thread is named emulator".into())
}
