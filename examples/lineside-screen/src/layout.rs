//! The track, in the diagram's own coordinates. The down side is the up side turned half round.

pub type Point = [f32; 2];

const SIZE: Point = [1500.0, 460.0];

/// The signal boxes from west to east. Each works a third of the diagram.
pub const BOXES: [&str; 3] = ["ashby", "kingsmere", "eastwick"];

/// A block of track that holds one train, with a signal near its end.
pub struct Section {
    pub name: String,
    /// In the direction of travel.
    pub path: Vec<Point>,
    /// How far along the signal stands.
    pub signal: f32,
    /// Where the signal leads if no train has asked for anything else. One that guards a junction has none.
    pub straight_on: Option<usize>,
    pub station: Option<&'static str>,
}

const MAIN_SECTIONS: usize = 12;

/// The two loops, the branch that joins, and the branch that leaves, after the main line's sections.
const SIDE_SECTIONS: [&[Point]; 8] = [
    &[[150.0, 200.0], [190.0, 145.0], [350.0, 145.0], [390.0, 200.0]],
    &[[630.0, 200.0], [670.0, 145.0], [830.0, 145.0], [870.0, 200.0]],
    &[[30.0, 62.0], [180.0, 62.0]],
    &[[180.0, 62.0], [300.0, 62.0]],
    &[[300.0, 62.0], [410.0, 62.0], [510.0, 200.0]],
    &[[990.0, 200.0], [1090.0, 62.0], [1190.0, 62.0]],
    &[[1190.0, 62.0], [1350.0, 62.0]],
    &[[1350.0, 62.0], [1470.0, 62.0]],
];

pub const SECTIONS_A_SIDE: usize = MAIN_SECTIONS + SIDE_SECTIONS.len();

/// The sections that have a platform, and its name on each side.
const STATIONS: [(usize, [&str; 2]); 4] = [
    (12, ["Ashby", "Eastwick"]),
    (13, ["Kingsmere", "Kingsmere"]),
    (14, ["High Moor", "Saltings"]),
    (18, ["Harbour", "Quarry Halt"]),
];

/// Each service's class, top speed, and sections on either side.
pub const SERVICES: [(char, f32, &[usize]); 4] = [
    ('2', 42.0, &[0, 12, 3, 4, 13, 7, 17, 18, 19]),
    ('1', 62.0, &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11]),
    ('2', 42.0, &[14, 15, 16, 4, 13, 7, 8, 9, 10, 11]),
    ('6', 34.0, &[0, 1, 2, 3, 4, 5, 6, 7, 17, 18, 19]),
];

pub fn sections() -> Vec<Section> {
    (0..2).flat_map(|side| (0..SECTIONS_A_SIDE).map(move |index| section(side, index))).collect()
}

fn section(side: usize, index: usize) -> Section {
    let mut path = match index.checked_sub(MAIN_SECTIONS) {
        Some(index) => SIDE_SECTIONS[index].to_vec(),
        None => [index, index + 1].map(|joint| [30.0 + 120.0 * joint as f32, 200.0]).to_vec(),
    };
    let [.., before_last, last] = path[..] else { unreachable!("a section has two ends") };
    let joins = before_last[1] != last[1];
    let is_joined = SIDE_SECTIONS.iter().any(|side| side.last() == Some(&last) && side[side.len() - 2][1] != last[1]);
    let signal = length(&path)
        - match (joins, is_joined) {
            (true, _) => length(&[before_last, last]) + 14.0,
            (_, true) => 50.0,
            _ => 26.0,
        };
    if side == 1 {
        path.iter_mut().for_each(|[x, y]| (*x, *y) = (SIZE[0] - *x, SIZE[1] - *y));
    }
    let is_last = index + 1 == MAIN_SECTIONS || index + 1 == SECTIONS_A_SIDE;
    Section {
        name: format!("{}{}", ["U", "D"][side], 2 * index + 101 + side),
        path,
        signal,
        straight_on: (!joins && !is_last).then_some(side * SECTIONS_A_SIDE + index + 1),
        station: STATIONS.iter().find(|it| it.0 == index).map(|it| it.1[side]),
    }
}

impl Section {
    pub fn length(&self) -> f32 {
        length(&self.path)
    }

    /// The point that lies so far along.
    pub fn at(&self, mut distance: f32) -> Point {
        for &[from, to] in self.path.array_windows() {
            let leg = length(&[from, to]);
            if distance <= leg {
                return [0, 1].map(|axis| from[axis] + (to[axis] - from[axis]) * distance / leg);
            }
            distance -= leg;
        }
        self.path[self.path.len() - 1]
    }

    pub fn is_up(&self) -> bool {
        self.path[0][0] < self.path[1][0]
    }

    pub fn signal_box(&self) -> &'static str {
        BOXES[(self.at(self.length() / 2.0)[0] - 30.0) as usize / 480]
    }
}

fn length(path: &[Point]) -> f32 {
    path.array_windows().map(|[from, to]| (to[0] - from[0]).hypot(to[1] - from[1])).sum()
}

/// Every host is on both LANs.
pub fn config() -> lineside::Config {
    lineside::Config { interfaces: lineside_testnet::INTERFACES.map(String::from).into(), ..Default::default() }
}
