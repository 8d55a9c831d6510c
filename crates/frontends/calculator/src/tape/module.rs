//! A calculator's sections, as the tracer needs them.

use std::collections::HashMap;
use std::ops::Range;

use shardproof_digest::Digest;
use wasmtime::wasmparser::{
    ConstExpr, DataKind, ElementItems, ElementKind, ExternalKind, FuncType, FunctionBody,
    KnownCustom, Name, Operator as Wasm, Parser, Payload, Validator, WasmFeatures,
};
use wasmtime::{Result, bail, ensure, format_err};

use super::code::{Function, Translator};
use super::runtime::{self, Builtin, FUNCTIONS, PRIVATE};
use crate::shortcuts;

/// No address is then negative, and no size wraps.
const MAX_PAGES: u64 = 1 << 14;

/// What is read without translating any code.
#[derive(Default)]
pub struct Sections<'a> {
    pub types: Vec<FuncType>,
    /// Each function's type. The imports have none.
    pub typed: Vec<u32>,
    bodies: Vec<FunctionBody<'a>>,
    exports: HashMap<String, u32>,
    table: Vec<u32>,
    pages: u64,
    data: Vec<(usize, &'a [u8])>,
}

pub struct Module {
    /// `None` for one of circom's own, and for one that uses what the tracer lacks.
    pub functions: Vec<Option<Function>>,
    pub exports: HashMap<String, u32>,
    pub table: Vec<u32>,
    /// Of its memory, at the start.
    pub bytes: usize,
    pub data: Vec<(usize, Vec<u8>)>,
    /// Where circom has the circuit's constants. Nothing may write there.
    pub constants: Range<usize>,
}

fn offset(expression: &ConstExpr) -> Result<usize> {
    let mut operators = expression.get_operators_reader();
    match (operators.read()?, operators.read()?) {
        (Wasm::I32Const { value }, Wasm::End) => Ok(value as u32 as usize),
        _ => bail!("an offset is no constant"),
    }
}

impl<'a> Sections<'a> {
    /// It fails unless the module has circom's own field. The module need not be valid.
    pub fn read(wasm: &'a [u8]) -> Result<Self> {
        let (mut all, mut field) = (Self::default(), Vec::new());
        for payload in Parser::new(0).parse_all(wasm) {
            match payload? {
                Payload::TypeSection(section) => {
                    all.types = section.into_iter_err_on_gc_types().collect::<Result<_, _>>()?;
                }
                Payload::ImportSection(section) => {
                    for import in section.into_imports() {
                        let import = import?;
                        field.extend(format!("{:?}", (import.module, import.name)).bytes());
                        all.typed.push(u32::MAX);
                    }
                }
                Payload::FunctionSection(section) => {
                    section.into_iter().try_for_each(|it| it.map(|it| all.typed.push(it)))?;
                }
                Payload::MemorySection(section) => {
                    for memory in section {
                        let memory = memory?;
                        let is_plain = memory.maximum.is_none() && memory.page_size_log2.is_none();
                        ensure!(is_plain && memory.initial <= MAX_PAGES, "its memory is unusual");
                        all.pages = memory.initial;
                    }
                }
                Payload::ExportSection(section) => {
                    let functions = section.into_iter().flatten();
                    let functions = functions.filter(|it| it.kind == ExternalKind::Func);
                    all.exports = functions.map(|it| (it.name.into(), it.index)).collect();
                }
                Payload::ElementSection(section) => {
                    for element in section {
                        let element = element?;
                        let (
                            ElementKind::Active { table_index: None | Some(0), offset_expr },
                            ElementItems::Functions(functions),
                        ) = (element.kind, element.items)
                        else {
                            bail!("its table is unusual")
                        };
                        ensure!(offset(&offset_expr)? == 0, "its table is unusual");
                        all.table = functions.into_iter().collect::<Result<_, _>>()?;
                    }
                }
                Payload::DataSection(section) => {
                    for data in section {
                        let data = data?;
                        let DataKind::Active { offset_expr, .. } = data.kind else { continue };
                        all.data.push((offset(&offset_expr)?, data.data));
                    }
                }
                Payload::CodeSectionEntry(body) => all.bodies.push(body),
                Payload::StartSection { .. } => bail!("it has a start function"),
                Payload::CustomSection(section) => {
                    let KnownCustom::Name(names) = section.as_known() else { continue };
                    for names in names {
                        let Name::Function(names) = names? else { continue };
                        for it in names.into_iter().flatten().filter(|it| shortcuts::has(it.name)) {
                            field.extend(format!("{:?}", (it.index, it.name)).bytes());
                        }
                    }
                }
                _ => {}
            }
        }
        let imports = all.typed.len().checked_sub(all.bodies.len());
        for function in imports.unwrap_or(0)..FUNCTIONS {
            field.extend(all.digest(function).ok_or_else(|| format_err!("it has no field"))?.0);
        }
        let mut private = [0; PRIVATE.end];
        for &(at, bytes) in &all.data {
            private.iter_mut().skip(at).zip(bytes).for_each(|(to, from)| *to = *from);
        }
        field.extend(&private[PRIVATE]);
        let field = Digest::of(&field);
        ensure!(runtime::is_field(field), "its field, {field}, is not circom's");
        Ok(all)
    }

    fn body(&self, function: usize) -> Option<&FunctionBody<'a>> {
        self.bodies.get((function + self.bodies.len()).checked_sub(self.typed.len())?)
    }

    /// Of a function's type and code.
    fn digest(&self, function: usize) -> Option<Digest> {
        let kind = self.types.get(*self.typed.get(function)? as usize)?.to_string();
        Some(Digest::of(&[kind.as_bytes(), self.body(function)?.as_bytes()].concat()))
    }
}

impl Module {
    pub fn parse(wasm: &[u8]) -> Result<Self> {
        Validator::new_with_features(WasmFeatures::WASM2).validate_all(wasm)?;
        let all = Sections::read(wasm)?;
        let builtin = |function: usize| match all.digest(function) {
            Some(digest) if runtime::is_reserve(digest) => Some(Builtin::Reserve),
            _ => runtime::builtin(function as u32),
        };
        let builtins = Vec::from_iter((0..all.typed.len()).map(builtin));
        let translate = |function: usize| {
            let body = all.body(function).filter(|_| function >= FUNCTIONS)?;
            let takes_inputs = all.exports.get("setInputSignal") == Some(&(function as u32));
            Translator::translate((&all, &builtins), all.typed[function], body, takes_inputs)
        };
        Ok(Self {
            functions: (0..all.typed.len()).map(translate).collect(),
            bytes: (all.pages << 16) as usize,
            constants: all.data.last().map_or(0..0, |&(at, bytes)| at..at + bytes.len()),
            data: all.data.iter().map(|&(at, bytes)| (at, bytes.to_vec())).collect(),
            exports: all.exports,
            table: all.table,
        })
    }
}
