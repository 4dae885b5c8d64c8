//! Imports go only one way, between files and between folders.
//!
//! It reads the `mod` and `use` lines at the top level of each file, so inline tests are free to import anything.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// A path from the crate's root, of a module or an item.
type Name = Vec<String>;

/// For each module, the full name of all that it imports or declares as a child.
type Imports = BTreeMap<Name, Vec<Name>>;

/// This crate, and those that test it.
const CRATES: [&str; 5] =
    ["crates/lineside-proto", "lab/lineside-check", "lab/lineside-fuzz", "lab/lineside-sim", "lab/lineside-workload"];

#[test]
fn no_modules_import_each_other_in_a_circle() {
    for name in CRATES {
        let source = |module: &Name| {
            let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../{name}/src")).join(module.join("/"));
            let files = [path.with_extension("rs"), path.join("mod.rs"), path.join("lib.rs")];
            files.iter().find_map(|file| std::fs::read_to_string(file).ok()).expect("each module has a file")
        };
        assert_eq!(circles(&source), Vec::<String>::new(), "in {name}");
    }
}

#[test]
fn a_circle_is_found_through_a_folder_and_a_re_export() {
    let source = |module: &Name| match module.join("::").as_str() {
        "" => "mod a;\nmod b;\nmod c;\npub use a::A;".to_owned(),
        "a" => "use crate::b::{\n    x::X,\n};".to_owned(),
        "b" => "mod x;\nmod y;".to_owned(),
        "b::y" => "use crate::{A, c};".to_owned(),
        _ => String::new(),
    };
    assert_eq!(circles(&source), ["crate::a -> crate::b", "crate::b -> crate::a"]);
}

/// The imports that are part of a circle. One that leaves or enters a folder counts as that folder's.
fn circles(source: &dyn Fn(&Name) -> String) -> Vec<String> {
    let mut imports = Imports::new();
    read(Name::new(), source, &mut imports);
    let mut edges = BTreeSet::new();
    for (from, names) in &imports {
        for to in names.iter().map(|name| home(name, &imports)).filter(|to| to != from) {
            let shared = from.iter().zip(&to).take_while(|(a, b)| a == b).count();
            let lift = |name: &Name| format!("crate::{}", name[..name.len().min(shared + 1)].join("::"));
            edges.insert((lift(from), lift(&to)));
        }
    }
    // What leads nowhere, or is led to from nowhere, is in no circle.
    loop {
        let before = edges.clone();
        edges.retain(|(from, to)| before.iter().any(|it| it.0 == *to) && before.iter().any(|it| it.1 == *from));
        if edges == before {
            return edges.iter().map(|(from, to)| format!("{from} -> {to}")).collect();
        }
    }
}

fn read(module: Name, source: &dyn Fn(&Name) -> String, imports: &mut Imports) {
    let text = source(&module).replace("#[cfg(test)]\nmod ", "").replace("\n    ", " ");
    let (mut children, mut paths) = (Vec::new(), Vec::new());
    for statement in text.replace("\n}", "}").lines() {
        let bare = ["pub ", "pub(crate) ", "pub(super) "].iter().fold(statement, |it, pre| it.trim_start_matches(pre));
        match bare.split_once(';').and_then(|(before, _)| before.split_once(' ')) {
            Some(("mod", child)) if !child.contains('{') => children.push(child.to_owned()),
            Some(("use", tree)) => paths.extend(flatten(tree)),
            _ => {}
        }
    }
    paths.retain(|path| ["crate", "super", "self"].contains(&path[0].as_str()) || children.contains(&path[0]));
    paths.extend(children.iter().map(|child| vec![child.clone()]));
    let follow = |mut name: Name, step: String| {
        match step.as_str() {
            "crate" => name.clear(),
            "super" => _ = name.pop(),
            "self" => {}
            _ => name.push(step),
        }
        name
    };
    let names = paths.into_iter().map(|path| path.into_iter().fold(module.clone(), follow));
    imports.insert(module.clone(), names.collect());
    children.into_iter().for_each(|child| read(follow(module.clone(), child), source, imports));
}

/// The paths in a tree such as `a::{b, c::{d, e}}`.
fn flatten(tree: &str) -> Vec<Name> {
    let (mut paths, mut prefixes) = (Vec::new(), vec![String::new()]);
    for piece in tree.split_inclusive(['{', ',', '}']) {
        let word = piece.trim_end_matches(['{', ',', '}']).split_whitespace().next().unwrap_or_default();
        let path = format!("{}{word}", prefixes.last().expect("braces are balanced"));
        if piece.ends_with('{') {
            prefixes.push(path);
        } else if !word.is_empty() {
            paths.push(path.split("::").map(str::to_owned).collect());
        }
        if piece.ends_with('}') {
            prefixes.pop();
        }
    }
    paths
}

/// The module that defines something, through any re-exports.
fn home(name: &Name, imports: &Imports) -> Name {
    let depth = (0..=name.len()).rfind(|&depth| imports.contains_key(&name[..depth])).expect("the root is a module");
    let origin = imports[&name[..depth]].iter().find(|import| import.last() == name.get(depth) && *import != name);
    origin.map_or_else(|| name[..depth].to_vec(), |origin| home(origin, imports))
}
