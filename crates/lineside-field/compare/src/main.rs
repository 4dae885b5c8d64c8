//! Times erasure-coding libraries at packet sizes. Needs Debian's libisal-dev. `cargo run --release`
use lineside_field::{inv, mul, mul_add, scale};
use std::{hint::black_box, time::Instant};
#[path = "../../src/portable.rs"]
mod portable;
#[path = "../../src/x86.rs"]
mod x86;

#[link(name = "isal")]
unsafe extern "C" {
    fn gf_vect_mul_init(c: u8, table: *mut u8);
    fn ec_encode_data_update(len: i32, k: i32, rows: i32, i: i32, t: *const u8, src: *const u8, dst: *mut *mut u8);
}

/// Nanoseconds a call: the best of 15 runs of 10 ms.
fn time(mut f: impl FnMut()) -> f64 {
    let mut run = || {
        let (start, mut calls) = (Instant::now(), 0);
        while start.elapsed().as_millis() < 10 {
            (0..8).for_each(|_| f());
            calls += 8;
        }
        start.elapsed().as_nanos() as f64 / calls as f64
    };
    (0..15).map(|_| run()).fold(f64::MAX, f64::min)
}

fn packets(count: usize, len: impl Fn(usize) -> usize) -> Vec<Vec<u8>> {
    (0..count).map(|p| (0..len(p)).map(|i| (i * 167 + p * 13 + i / 256) as u8).collect()).collect()
}

fn kernel(name: &str, mut f: impl FnMut(&mut [u8], &[u8], u8)) {
    print!("| {name} |");
    for set in [packets(64, |_| 250), packets(64, |_| 1450), packets(64, |p| 100 + p * 7919 % 1351)] {
        let mut symbol = vec![0; 1450];
        let ns = time(|| set.iter().zip(2..).for_each(|(p, c)| f(black_box(&mut symbol[..p.len()]), p, black_box(c))));
        print!(" {:.0} |", ns / 64.0);
    }
    println!();
}

fn main() {
    println!("ns to add one packet: 250 bytes | 1,450 | 100..1,450");
    kernel("XOR", |d, s, _| d.iter_mut().zip(s).for_each(|(d, s)| *d ^= s));
    kernel("ours GFNI", |d, s, c| assert!(x86::try_gfni(d, s, c)));
    kernel("ours AVX2", |d, s, c| assert!(x86::try_avx2(d, s, c)));
    kernel("ours portable", portable::mul_add);
    let rows: Vec<[u8; 256]> = (0..=255).map(|c| std::array::from_fn(|x| mul(c, x as u8))).collect();
    kernel("table", |d, s, c| d.iter_mut().zip(s).for_each(|(d, s)| *d ^= rows[c as usize][*s as usize]));
    let best = rusty_erasure::best_kernels();
    let tables: Vec<_> = (0..=255).map(|c| (best.init)(&[c])).collect();
    kernel(&format!("rusty_erasure {}", best.name), |d, s, c| (best.mad)(&tables[c as usize], s, d));
    kernel("reed-solomon-erasure", |d, s, c| reed_solomon_erasure::galois_8::mul_slice_xor(c, s, d));
    let mut tables = [[0; 32]; 256];
    (0..=255).for_each(|c| unsafe { gf_vect_mul_init(c, tables[c as usize].as_mut_ptr()) });
    kernel("ISA-L", |d, s, c| unsafe {
        ec_encode_data_update(s.len() as i32, 1, 1, 0, tables[c as usize].as_ptr(), s.as_ptr(), &mut d.as_mut_ptr())
    });

    println!("µs for 1,408-byte packets: encode 2 symbols | decode 1 loss | decode 2");
    for k in [8, 32, 64] {
        let data = packets(k, |_| 1408);
        let row = |name: &str, ns: [f64; 3]| println!("| {k} | {name} | {:.1} | {:.1} | {:.1} |", ns[0] / 1e3, ns[1] / 1e3, ns[2] / 1e3);

        let c = |r: usize, i: usize| inv((128 + r) as u8 ^ i as u8);
        let mix = |mut sum: Vec<u8>, r: usize, from: usize| {
            (from..k).for_each(|i| mul_add(&mut sum, &data[i], c(r, i)));
            sum
        };
        let encode = || [0, 1].map(|r| mix(vec![0; 1408], r, 0));
        let parity = encode();
        let one = || {
            let mut a = mix(parity[0].clone(), 0, 1);
            scale(&mut a, inv(c(0, 0)));
            assert_eq!(a, data[0]);
        };
        let two = || {
            let [mut a, mut b] = [0, 1].map(|r| mix(parity[r].clone(), r, 2));
            scale(&mut a, inv(c(0, 0)));
            let a1 = mul(c(0, 1), inv(c(0, 0)));
            mul_add(&mut b, &a, c(1, 0));
            scale(&mut b, inv(c(1, 1) ^ mul(c(1, 0), a1)));
            mul_add(&mut a, &b, a1);
            assert_eq!(a, data[0]);
        };
        row("ours", [time(|| drop(black_box(encode()))), time(one), time(two)]);

        let mut encoder = reed_solomon_simd::ReedSolomonEncoder::new(k, 2, 1408).unwrap();
        let mut encode = || {
            data.iter().for_each(|p| encoder.add_original_shard(p).unwrap());
            encoder.encode().unwrap().recovery_iter().map(<[u8]>::to_vec).collect::<Vec<_>>()
        };
        let parity = encode();
        let mut decoder = reed_solomon_simd::ReedSolomonDecoder::new(k, 2, 1408).unwrap();
        let mut decode = |lost: usize| {
            (lost..k).for_each(|i| decoder.add_original_shard(i, &data[i]).unwrap());
            (0..lost).for_each(|r| decoder.add_recovery_shard(r, &parity[r]).unwrap());
            assert_eq!(decoder.decode().unwrap().restored_original(0).unwrap(), data[0]);
        };
        row("reed-solomon-simd", [time(|| drop(black_box(encode()))), time(|| decode(1)), time(|| decode(2))]);

        let codec = reed_solomon_erasure::galois_8::ReedSolomon::new(k, 2).unwrap();
        let mut parity = packets(2, |_| 1408);
        let encode = time(|| codec.encode_sep(&data, &mut parity).unwrap());
        let mut shards: Vec<_> = data.iter().chain(&parity).map(|p| (p.clone(), true)).collect();
        let mut turn = 0;
        let mut decode = |lost: usize| {
            turn += 1;
            shards.iter_mut().for_each(|shard| shard.1 = true);
            (0..lost).for_each(|n| shards[(turn + n * (1 + turn / k % (k - 1))) % k].1 = false);
            codec.reconstruct_data(&mut shards).unwrap();
        };
        row("reed-solomon-erasure", [encode, time(|| decode(1)), time(|| decode(2))]);

        let config = raptorq::ObjectTransmissionInformation::new(0, 1408, 0, 1, 1);
        let (block, plan) = (data.concat(), raptorq::SourceBlockEncodingPlan::generate(k as u16));
        let encode = || raptorq::SourceBlockEncoder::with_encoding_plan(0, &config, &block, &plan);
        let (source, repair) = (encode().source_packets(), encode().repair_packets(0, 2));
        let decode = |lost: usize| {
            let mut decoder = raptorq::SourceBlockDecoder::new(0, &config, block.len() as u64);
            assert_eq!(decoder.decode(source[lost..].iter().chain(&repair[..lost]).cloned()).unwrap(), block);
        };
        row("raptorq", [time(|| drop(black_box(encode().repair_packets(0, 2)))), time(|| decode(1)), time(|| decode(2))]);
    }
}
