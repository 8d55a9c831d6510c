//! Which lines of the source an opcode came from. They are unpacked only for a failure.

use std::collections::HashMap;
use std::io::Read;

use base64::{Engine, prelude::BASE64_STANDARD};
use flate2::read::DeflateDecoder;
use serde::Deserialize;

use crate::packing::MAX_UNPACKED_BYTES;

/// A program that was stripped of these still works, and its failures name no lines.
#[derive(Default)]
pub struct Sources {
    pub debug_symbols: String,
    pub files: HashMap<usize, File>,
}

#[derive(Deserialize)]
pub struct File {
    source: String,
    path: String,
}

#[derive(Deserialize)]
struct AllSymbols {
    debug_infos: Vec<Symbols>,
}

/// Of one function. The maps lead from opcodes to nodes of the tree.
#[derive(Deserialize)]
struct Symbols {
    acir_locations: HashMap<usize, usize>,
    brillig_locations: HashMap<usize, HashMap<usize, usize>>,
    location_tree: Tree,
}

#[derive(Deserialize)]
struct Tree {
    locations: Vec<Node>,
}

/// Its parent is the place from which its function was called.
#[derive(Deserialize)]
struct Node {
    parent: Option<usize>,
    value: Location,
}

#[derive(Deserialize)]
struct Location {
    span: Span,
    file: usize,
}

#[derive(Deserialize)]
struct Span {
    start: usize,
}

impl Sources {
    /// A line for the opcode, and one for each caller. Each starts with a line break.
    pub fn of_opcode(&self, function: usize, opcode: usize) -> String {
        self.lines(function, |it| Vec::from_iter(it.acir_locations.get(&opcode).copied()))
            .unwrap_or_default()
    }

    /// The same for a stack of opcodes in an unconstrained function, innermost first.
    pub fn of_unconstrained(&self, function: usize, callee: usize, stack: &[usize]) -> String {
        let nodes = |symbols: &Symbols| {
            let node = |at| symbols.brillig_locations.get(&callee)?.get(at).copied();
            stack.iter().filter_map(node).collect()
        };
        self.lines(function, nodes).unwrap_or_default()
    }

    fn lines(&self, function: usize, nodes: impl Fn(&Symbols) -> Vec<usize>) -> Option<String> {
        let packed = BASE64_STANDARD.decode(&self.debug_symbols).ok()?;
        let unpacked = DeflateDecoder::new(&packed[..]).take(MAX_UNPACKED_BYTES);
        let json = std::io::read_to_string(unpacked).ok()?;
        let all: AllSymbols = serde_json::from_str(&json).ok()?;
        let symbols = all.debug_infos.get(function)?;
        let tree = &symbols.location_tree.locations;
        let callers = |at: usize| {
            let path = std::iter::successors(tree.get(at), |node| tree.get(node.parent?));
            path.take(tree.len()).filter(|node| node.parent.is_some())
        };
        let nodes = nodes(symbols).into_iter().flat_map(callers);
        Some(nodes.filter_map(|node| self.line(&node.value)).collect())
    }

    fn line(&self, Location { span, file }: &Location) -> Option<String> {
        let File { source, path } = self.files.get(file)?;
        let before = source.get(..span.start)?;
        let start = before.rfind('\n').map_or(0, |at| at + 1);
        let (line, column) = (before.split('\n').count(), before[start..].chars().count() + 1);
        Some(format!("\n  at {path}:{line}:{column}: {}", source[start..].lines().next()?.trim()))
    }
}
