// flat MODE SIZE TOPICS RATE TICK_US FLUSH SECONDS
use lineside::*;
use std::time::{Duration, Instant};
fn cpu() -> (f64, f64, i64) {
    let mut u: libc::rusage = unsafe { std::mem::zeroed() };
    unsafe { libc::getrusage(0, &mut u) };
    let f = |t: libc::timeval| t.tv_sec as f64 * 1e9 + t.tv_usec as f64 * 1e3;
    (f(u.ru_utime), f(u.ru_stime), u.ru_minflt)
}
fn main() {
    let a: Vec<String> = std::env::args().collect();
    let n = |i: usize| a[i].parse::<usize>().unwrap();
    let (mode, size, topics, rate, tick, flush, secs) = (a[1].as_str(), n(2), n(3), n(4), n(5), n(6) > 0, n(7));
    unsafe { libc::alarm(secs as u32 + 10); libc::prctl(libc::PR_SET_TIMERSLACK, 1000) };
    let config = Config::load().unwrap();
    let role = if mode == "member" { Role::member("a", 1, Duration::from_secs(5)) } else { Role::default() };
    let p = Publisher::open_as(&config, "p", role).unwrap();
    let ids: Vec<_> = (0..topics).map(|t| if mode == "put" { p.declare_state(&format!("t.{t}")) } else { p.declare(&format!("t.{t}")) }.unwrap()).collect();
    if mode == "put" { p.mark_complete() }
    let mut s = 1u64;
    let mut r = || { s = s.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407); (s >> 33) as usize };
    let keys: Vec<_> = (0..2000).map(|k| format!("key-{k}")).collect();
    let plan: Vec<_> = (0..32768).map(|_| {
        let t = ((topics as f64 + 1.0).powf(r() as f64 / (1u64 << 31) as f64) as usize - 1).min(topics - 1);
        (ids[t], if size == 0 { 80 + r() % 321 } else { size }, r() % 2000)
    }).collect();
    let bytes = vec![7u8; 1 << 20];
    let m = ["plain", "put", "member", "batch"].iter().position(|it| *it == mode).unwrap();
    std::thread::sleep(Duration::from_millis(300));
    let (began, mut done, mut mark) = (Instant::now(), 0usize, None);
    let warm = Duration::from_millis(3000);
    while began.elapsed() < warm + Duration::from_secs(secs as u64) {
        let t = began.elapsed();
        if mark.is_none() && t >= warm { mark = Some((cpu(), p.counters(), p.socket_counters(), Instant::now())) }
        let most = done + (250_000 / size.max(240)).max(1);
        let due = if rate == 0 { most } else { ((t.as_secs_f64() * rate as f64) as usize).min(most) };
        #[cfg(feature = "batch")]
        if m == 3 {
            let b: Vec<_> = (done..due).map(|i| { let (t, l, _) = plan[i % 32768]; (t, &bytes[..l]) }).collect(); p.publish_batch(&b).unwrap();
            done = due;
        }
        for i in done..due {
            let (t, l, k) = plan[i % 32768];
            match m {
                1 => _ = p.put(t, &keys[k], &bytes[..l]).unwrap(),
                2 => p.numbered(i as u64 + 1).publish(t, &bytes[..l]).unwrap(),
                _ => _ = p.publish(t, &bytes[..l]).unwrap(),
            }
        }
        done = due;
        if flush { p.flush() }
        if due < most { std::thread::sleep(Duration::from_micros(tick as u64).saturating_sub(began.elapsed() - t)) }
    }
    let ((u0, s0, f0), c0, k0, t0) = mark.unwrap();
    let ((u, s, f), c, k) = (cpu(), p.counters(), p.socket_counters());
    let (msgs, el) = ((c.messages_published - c0.messages_published) as f64, t0.elapsed().as_secs_f64());
    println!("{:40} {:9.0} msg/s {:7.0} ns (user {:.0} sys {:.0}) data/s {:.0} pkts/s {:.0} calls/s {:.0} faults/s {:.0} mem {}M", a[1..7].join(" "), msgs / el, (u + s - u0 - s0) / msgs, (u - u0) / msgs, (s - s0) / msgs,
        (c.data_sent - c0.data_sent) as f64 / el, (k.datagrams_sent - k0.datagrams_sent) as f64 / el, (k.send_calls - k0.send_calls) as f64 / el, (f - f0) as f64 / el, p.memory_bytes() >> 20);
    std::process::exit(0)
}
