//! Runs the transfer on the lab's model of links, with counts in place of bytes: quick CSV MB MBPS SEED JSON [SYMBOLS]
use driftnet_transfer::*;
use driftnet_base::*;
use std::{cmp::Reverse, collections::*, time::Duration};
const S: StreamId = StreamId(0x9234_5678);
#[derive(Clone)]
enum F {
    Sym(SymbolId),
    Talk(Vec<Payload>),
}
impl F {
    fn len(&self) -> usize {
        match self {
            F::Sym(_) => 1468,
            F::Talk(m) => 24 + m.iter().map(|p| p.frame_len() - 24).sum::<usize>(),
        }
    }
}
struct Table {
    s: Stream,
    wanted: Vec<StreamId>,
    got: Vec<u16>,
    seen: Vec<BitSet>,
    known: bool,
}
impl Chunks for Table {
    fn stream(&self, _: StreamId) -> Option<&Stream> {
        self.known.then_some(&self.s)
    }
    fn wanted(&self) -> &[StreamId] {
        &self.wanted
    }
    fn is_serving(&self) -> bool {
        true
    }
    fn received(&self, c: ChunkId) -> u16 {
        self.got[c.number as usize]
    }
    fn is_banned(&self, _: BoatId) -> bool {
        false
    }
}
struct Out {
    f: Vec<(Option<BoatId>, F)>,
    crowd: usize,
    radio: Radio,
}
impl Air for Out {
    fn send(&mut self, _: Class, to: Option<BoatId>, m: Vec<Payload>) {
        self.f.push((to, F::Talk(m)))
    }
    fn prepare(&mut self, _: SymbolId) -> bool {
        true
    }
    fn send_symbol(&mut self, to: Option<BoatId>, s: SymbolId) -> u32 {
        self.f.push((to, F::Sym(s)));
        1
    }
    fn idle_at(&self) -> Time {
        Time(0)
    }
    fn clear_at(&self) -> Time {
        Time(0)
    }
    fn next_slot(&mut self) -> Time {
        Time(0)
    }
    fn is_quiet_period(&self) -> bool {
        false
    }
    fn period(&self, c: Class, len: usize) -> Duration {
        if c == Class::Background {
            (self.radio.airtime(len) * 250 * self.crowd as u32).min(seconds(180))
        } else {
            Duration::ZERO
        }
    }
    fn set_control_slots(&mut self, _: Option<ControlSlots>) {}
}
enum E {
    Frame(usize, F),
    Wake,
    Tick,
    Held(u16),
    End,
    Sample,
}
#[derive(Default)]
struct Q {
    heap: BinaryHeap<Reverse<(u64, u32)>>,
    slab: Vec<Option<(usize, E)>>,
    free: Vec<u32>,
}
impl Q {
    fn push(&mut self, t: u64, b: usize, e: E) {
        let i = self.free.pop().unwrap_or_else(|| {
            self.slab.push(None);
            self.slab.len() as u32 - 1
        });
        self.slab[i as usize] = Some((b, e));
        self.heap.push(Reverse((t, i)))
    }
}
pub fn main() {
    let a: Vec<String> = std::env::args().collect();
    let env = |k, d: f64| std::env::var(k).map_or(d, |v| v.parse().unwrap());
    let pts: Vec<(f64, f64)> = std::fs::read_to_string(&a[1])
        .unwrap()
        .lines()
        .skip(1)
        .map(|l| {
            let f: Vec<_> = l.split(',').collect();
            (f[1].parse().unwrap(), f[2].parse().unwrap())
        })
        .collect();
    let n = pts.len();
    let near: Vec<Vec<usize>> = (0..n)
        .map(|i| {
            (0..n).filter(|&j| j != i && (pts[i].0 - pts[j].0).hypot(pts[i].1 - pts[j].1) <= 1.0).collect()
        })
        .collect();
    let mut hops = vec![255u8; n];
    hops[0] = 0;
    let mut bfs = VecDeque::from([0]);
    while let Some(i) = bfs.pop_front() {
        for &j in &near[i] {
            if hops[j] == 255 {
                hops[j] = hops[i] + 1;
                bfs.push_back(j)
            }
        }
    }
    let symbols = (a[2].parse::<f64>().unwrap() * 1e6 / 1436.0) as u64;
    let bps = (a[3].parse::<f64>().unwrap() * 1e6) as u64;
    let truth = Radio { kind: RadioKind::Links, bits_per_second: bps, share: 1.0 };
    let radio = Radio { bits_per_second: (env("TOLD", bps as f64 / 1e6) * 1e6) as u64, ..truth };
    let (lat, hop_us) = ((env("LAT", 20.0) * 1e3) as u64, if bps > 5_000_000 { 150_000 } else { 300_000 });
    let mut rng = Rng::with_seed(a[4].parse().unwrap());
    let config: Config = serde_json::from_str(&format!("{{\"unicast\":{}}}", a[5])).unwrap();
    let k = env("K", ((symbols as f64).sqrt() * 0.15).max(16.0)) as u16;
    let chunks = symbols.div_ceil(k as u64) as u16;
    let code = Code { needed: k, length: k + 3 * k.next_power_of_two() };
    let mut boats: Vec<_> = (0..n)
        .map(|i| {
            let mut nb = Neighbours::new(BoatId(i as u16));
            for &j in &near[i] {
                nb.greeted(Time(0), BoatId(j as u16), 0);
                nb.set_hops(BoatId(j as u16), hops[j])
            }
            let (all, none) = (BitSet::full(chunks), BitSet::default());
            let (have, want) = if i == 0 { (all, none) } else { (none, all) };
            let s = Stream {
                layout: Layout { chunks, usual: code, last: code },
                is_delta: true,
                have,
                want,
                can_wait: false,
            };
            (
                config.build(RadioKind::Links).unwrap(),
                nb,
                Table {
                    s,
                    wanted: vec![],
                    got: vec![0; chunks as usize],
                    seen: vec![BitSet::default(); chunks as usize],
                    known: false,
                },
                u64::MAX,
            )
        })
        .collect();
    let mut q = Q::default();
    (0..n).for_each(|i| q.push(hops[i] as u64 * hop_us + rng.u64(..hop_us), i, E::Tick));
    let mut queue: Vec<Vec<(usize, Vec<usize>, F, u64)>> = vec![vec![]; n];
    let mut on: Vec<Option<(usize, F)>> = vec![None; n];
    let (mut rx, mut waiting) = (vec![usize::MAX; n], vec![Vec::<usize>::new(); n]);
    let (mut done, mut left, mut counters) = (vec![0.0; n], n - 1, Counters::default());
    let (mut sym_air, mut talk_air, mut useless, mut drops, mut frames, mut qwait, mut twait, mut talks) =
        (0u64, 0u64, 0u64, 0u64, 0u64, 0u64, 0u64, 0u64);
    let (mut sent, mut marks) = (vec![0u64; n], vec![[0.0; 3]; n]);
    let (mut out, mut tries) = (Out { f: vec![], crowd: 0, radio }, Vec::new());
    let (free, depth) = (env("FREE", 0.0) > 0.0, env("QL", 64.0) as usize);
    let (verbose, mut flow) = (env("V", 0.0) > 1.0, BTreeMap::new());
    let floor = symbols as f64 * truth.airtime(1468).as_secs_f64() / 0.8;
    let shaped = env("SHAPED", 0.0) > 0.0;
    let mut inbound = vec![0u64; n];
    // For each tenth of the floor: samples, and those in which a boat receives a symbol, has an empty queue or is blocked;
    // then symbols queued, and their destinations.
    let mut of_boat = vec![[0u64; 6]; n];
    let mut series = vec![[0u64; 6]; 200];
    let (mut began, mut chunk_time, mut out_at) =
        (vec![0u64; n * chunks as usize], 0u64, vec![0u64; chunks as usize]);
    q.push(0, 0, E::Sample);
    while left > 0 {
        let Reverse((now, at)) = q.heap.pop().unwrap();
        if now as f64 / 1e6 > floor * 4.0 + 60.0 {
            break;
        }
        let (i, e) = q.slab[at as usize].take().unwrap();
        q.free.push(at);
        if let E::Sample = e {
            let s = &mut series[((now as f64 / 1e5 / floor) as usize).min(199)];
            for b in 0..n {
                let to = Vec::from_iter(queue[b].iter().filter(|e| matches!(e.2, F::Sym(_))).map(|e| e.0));
                let idle = on[b].is_none();
                let row = [
                    1,
                    matches!(on[b], Some((_, F::Sym(_)))) as usize,
                    (idle && to.is_empty()) as usize,
                    (idle && !to.is_empty()) as usize,
                    to.len(),
                    BTreeSet::from_iter(&to).len(),
                ];
                (0..6).for_each(|c| s[c] += row[c] as u64);
                if (0.3..1.0).contains(&(now as f64 / 1e6 / floor)) {
                    (0..6).for_each(|c| of_boat[b][c] += row[c] as u64)
                }
            }
            q.push(now + (floor * 1013.0) as u64, 0, E::Sample);
        } else if let E::End = e {
            let (to, f) = on[i].take().unwrap();
            rx[to] = usize::MAX;
            if shaped {
                if inbound[to] < now + 64 * 5000 {
                    inbound[to] = inbound[to].max(now) + truth.airtime(f.len()).as_micros() as u64;
                    if rng.f64() >= 0.2 {
                        q.push(inbound[to], to, E::Frame(i, f))
                    }
                }
            } else if rng.f64() >= 0.2 {
                q.push(now + lat + rng.u64(0..=lat.min(20_000) / 2), to, E::Frame(i, f))
            }
            tries.extend([i, to]);
            tries.append(&mut waiting[to]);
            tries.sort();
            tries.dedup();
            rng.shuffle(&mut tries);
        } else {
            let (st, nb, t, wake) = &mut boats[i];
            match &e {
                E::Wake if *wake != now => continue,
                E::Wake => *wake = u64::MAX,
                E::Tick => {
                    t.known = true;
                    q.push(now + 1_000_000, i, E::Tick)
                }
                E::Held(c) => {
                    t.s.have.insert(*c);
                    t.s.want.remove(*c);
                    for (m, f) in [10, 50, 90].iter().enumerate() {
                        if t.s.have.len() == chunks as usize * f / 100 {
                            marks[i][m] = now as f64 / 1e6
                        }
                    }
                    if t.s.want.is_empty() {
                        done[i] = now as f64 / 1e6;
                        left -= 1
                    }
                }
                E::Frame(_, F::Sym(s)) => {
                    let c = s.chunk.number as usize;
                    if t.got[c] < k && t.seen[c].insert(s.number) {
                        t.got[c] += 1;
                        if t.got[c] == 1 {
                            began[i * chunks as usize + c] = now
                        }
                        if t.got[c] == k {
                            chunk_time += now - began[i * chunks as usize + c];
                            if out_at[c] == 0 {
                                out_at[c] = now
                            }
                            q.push(now + 15_000, i, E::Held(c as u16))
                        }
                    } else {
                        useless += 1
                    }
                }
                _ => {}
            }
            let changed = matches!(e, E::Tick | E::Held(_));
            if changed {
                t.wanted = if t.s.want.is_empty() { vec![] } else { vec![S] }
            }
            out.crowd = near[i].len();
            let cx = &mut Context {
                now: Time(now),
                id: BoatId(i as u16),
                radio,
                position: None,
                is_wary: false,
                rng: &mut rng,
                neighbours: nb,
                chunks: t,
                air: &mut out,
                counters: &mut counters,
            };
            match &e {
                E::Frame(from, F::Sym(s)) => {
                    st.handle(cx, Input::Symbol { from: BoatId(*from as u16), symbol: *s, of: Some(s.chunk) })
                }
                E::Frame(from, F::Talk(m)) => m.iter().for_each(|payload| {
                    st.handle(cx, Input::Message { from: BoatId(*from as u16), payload })
                }),
                _ if changed => st.handle(cx, Input::Changed),
                _ => {}
            }
            if changed || st.deadline().0 <= now {
                st.poll(cx)
            }
            let d = st.deadline().0;
            assert!(d > now);
            if d < *wake {
                *wake = d;
                q.push(d, i, E::Wake)
            }
            if !out.f.is_empty() {
                tries.push(i)
            }
            for (to, f) in out.f.drain(..) {
                if let (true, Some(to), F::Talk(_)) = (free, to, &f) {
                    if rng.f64() >= 0.2 {
                        q.push(now + lat + 5000, to.0 as usize, E::Frame(i, f))
                    }
                    continue;
                }
                if queue[i].len() >= depth {
                    drops += 1;
                    continue;
                }
                queue[i].push(match to {
                    Some(to) => (to.0 as usize, vec![], f, now),
                    None => {
                        let mut all = near[i].clone();
                        rng.shuffle(&mut all);
                        (usize::MAX, all, f, now)
                    }
                })
            }
        }
        for s in tries.drain(..) {
            if on[s].is_some() {
                continue;
            }
            let all = || {
                queue[s].iter().enumerate().flat_map(|(p, e)| {
                    (if e.0 == usize::MAX { &e.1[..] } else { std::slice::from_ref(&e.0) })
                        .iter()
                        .map(move |&to| (p, to))
                })
            };
            let Some((p, to)) = all().find(|&(_, to)| rx[to] == usize::MAX && rx[s] != to) else {
                all().for_each(|(_, to)| {
                    if !waiting[to].contains(&s) {
                        waiting[to].push(s)
                    }
                });
                continue;
            };
            let (waited, one) = (now - queue[s][p].3, queue[s][p].0 != usize::MAX);
            let f = if queue[s][p].1.len() > 1 {
                queue[s][p].1.retain(|&o| o != to);
                queue[s][p].2.clone()
            } else {
                queue[s].remove(p).2
            };
            let air = truth.airtime(f.len()).as_micros() as u64;
            if let F::Sym(_) = f {
                sym_air += air;
                frames += 1;
                qwait += waited;
                sent[s] += air;
                if verbose && (now as f64) < floor * 1e6 {
                    *flow.entry((s, to)).or_insert(0u64) += air
                }
            } else {
                talk_air += air;
                if one {
                    talks += 1;
                    twait += waited
                }
            }
            if !shaped {
                rx[to] = s;
            }
            on[s] = Some((to, f));
            q.push(now + air, s, E::End);
        }
    }
    if env("V", 0.0) > 0.0 {
        for (c, name) in ["sym%", "empty", "block", "queue", "dests"].iter().enumerate() {
            let scale = [100, 100, 100, 1, 10][c];
            println!(
                "{name:5} {:2?}",
                Vec::from_iter(series.iter().filter(|s| s[0] > 0).map(|s| s[c + 1] * scale / s[0]))
            );
        }
        for h in 0..=*hops.iter().max().unwrap() {
            let of: Vec<_> = (0..n).filter(|&i| hops[i] == h).collect();
            let mean = |f: &dyn Fn(usize) -> f64| of.iter().map(|&i| f(i)).sum::<f64>() / of.len() as f64;
            println!(
                "hop {h} n={} 10%={:.1} 50%={:.1} 90%={:.1} done={:.1} last={:.1} sent={:.1}",
                of.len(),
                mean(&|i| marks[i][0]),
                mean(&|i| marks[i][1]),
                mean(&|i| marks[i][2]),
                mean(&|i| done[i]),
                of.iter().map(|&i| done[i]).fold(0.0, f64::max),
                mean(&|i| sent[i] as f64 / 1e6)
            );
            if env("V", 0.0) > 1.0 {
                for &i in of.iter().filter(|&&i| n < 45 || of.len() < 9 || near[i].len() < 8) {
                    let by = |d: i32, out: bool| {
                        (near[i]
                            .iter()
                            .filter(|&&j| hops[j] as i32 == h as i32 + d)
                            .map(|&j| flow.get(&if out { (i, j) } else { (j, i) }).copied().unwrap_or(0))
                            .sum::<u64>() as f64
                            / floor
                            / 1e4) as u32
                    };
                    print!(
                        "   rx {:3?} tx {:3?}",
                        [-1, 0, 1].map(|d| by(d, false)),
                        [-1, 0, 1].map(|d| by(d, true))
                    );
                    print!(
                        " {:2?}",
                        [(1, 100), (2, 100), (3, 100), (4, 1), (5, 10)]
                            .map(|(c, by)| of_boat[i][c] * by / of_boat[i][0])
                    );
                    let c = |d: i32| near[i].iter().filter(|&&j| hops[j] as i32 == h as i32 + d).count();
                    println!(
                        "   {i} in/ab/out {}/{}/{} {:.0?} {:.0} sent {:.0}",
                        c(-1),
                        c(0),
                        c(1),
                        marks[i],
                        done[i],
                        sent[i] as f64 / 1e6
                    )
                }
            }
        }
        println!(
            "{:.2?}",
            counters
                .iter()
                .map(|(k, v)| (k.0, *v as f64 / (n - 1) as f64 / chunks as f64))
                .collect::<Vec<_>>()
        );
    }
    done.sort_by(f64::total_cmp);
    let middle =
        |c: usize| series[4..10].iter().map(|s| s[c] * 1000 / s[0].max(1)).sum::<u64>() as f64 / 60.0;
    let pc = |a: u64, b: u64| 100.0 * a as f64 / b as f64;
    println!(
        "{:.1} med {:.1} out {:.1} sym {:.1} empty {:.1} block {:.1} d {:.1} chunk {}ms talk {:.1}% useless {:.1}% drop {:.2}% q {}ms tq {}ms",
        if left > 0 { 9999.0 } else { done[n - 1] },
        done[n / 2],
        *out_at.iter().max().unwrap() as f64 / 1e6,
        middle(1),
        middle(2),
        middle(3),
        middle(5) / 100.0,
        chunk_time / (n as u64 - 1) / chunks as u64 / 1000,
        pc(talk_air, sym_air),
        pc(useless, frames) / 0.8,
        pc(drops, frames),
        qwait / frames / 1000,
        twait / talks.max(1) / 1000
    );
}
