//! Speeds up a calculator before it is compiled, by putting a *shortcut* at the start of some of
//! circom's field functions. `journal/calculators.md` says what each kind gains.
//!
//! circom's element has 40 bytes: a *short* value of 32 bits, a word of flags, and a *long* value.
//! The code that is added runs in the sandbox like the rest, and witnesses are checked later. So a
//! module that only borrows circom's names can spoil nothing but its own job.

use std::collections::HashMap;
use std::convert::Infallible;

use wasm_encoder::reencode::{self, Reencode};
use wasm_encoder::{
    BlockType, CodeSection, EntityType, Function, ImportSection, Instruction, InstructionSink,
    MemArg, Module, ValType,
};
use wasmtime::wasmparser::{
    CustomSectionReader, FunctionBody, ImportSectionReader, KnownCustom, Name, Parser, Payload,
};

use crate::field::{self, Operation};

type Rewritten<T = ()> = Result<T, reencode::Error>;

enum Shortcut {
    /// Calls ours with these parameters.
    Native(Operation, [u32; 3]),
    /// Of `(result, a, b)`. If all three are *small*, which is from 0 to 2^31 − 1, it takes one
    /// instruction. `b` must also be at least the first number, and below the second.
    Small(Instruction<'static>, i64, i64),
    /// A small element as an integer.
    ToInt,
    /// Of `(to, from, elements)`.
    CopyMany,
}

const SMALL: i64 = 1 << 31;
const ELEMENT_BYTES: i32 = 40;
/// The top byte of the flags, for a long value that is not in Montgomery's form.
const LONG: i32 = 0x80;

/// With the number of instructions in circom's function. One that has changed gets no shortcut.
fn shortcut(function: &str) -> Option<(usize, Shortcut)> {
    use Instruction::*;
    use Shortcut::*;
    Some(match function {
        "Fr_F1m_mul" => (2011, Native(Operation::Multiply, [0, 1, 2])),
        "Fr_F1m_square" => (2127, Native(Operation::Multiply, [0, 0, 1])),
        "Fr_F1m_add" => (23, Native(Operation::Add, [0, 1, 2])),
        "Fr_F1m_sub" => (12, Native(Operation::Subtract, [0, 1, 2])),
        "Fr_F1m_fromMontgomery" => (9, Native(Operation::Reduce, [0, 0, 1])),
        "Fr_int_inverseMod" => (144, Native(Operation::Invert, [0, 0, 2])),
        "Fr_add" => (207, Small(I64Add, 0, SMALL)),
        "Fr_sub" => (207, Small(I64Sub, 0, SMALL)),
        "Fr_mul" => (211, Small(I64Mul, 0, SMALL)),
        "Fr_idiv" => (51, Small(I64DivU, 1, SMALL)),
        "Fr_mod" => (51, Small(I64RemU, 1, SMALL)),
        "Fr_shl" => (41, Small(I64Shl, 0, 32)),
        "Fr_shr" => (41, Small(I64ShrU, 0, 64)),
        "Fr_band" => (239, Small(I64And, 0, SMALL)),
        "Fr_eq" => (13, Small(I64Eq, 0, SMALL)),
        "Fr_lt" => (22, Small(I64LtU, 0, SMALL)),
        "Fr_toInt" => (18, ToInt),
        "Fr_copyn" => (32, CopyMany),
        _ => return None,
    })
}

/// Whether a function of this name may get one.
pub(crate) fn has(function: &str) -> bool {
    shortcut(function).is_some()
}

/// The module with its shortcuts, if it is valid and has circom's field functions.
pub(crate) fn add(wasm: &[u8]) -> Option<Vec<u8>> {
    let (mut rewriter, mut module) = (Rewriter::of(wasm)?, Module::new());
    wasmtime::Module::validate(&crate::module::ENGINE, wasm).ok()?;
    rewriter.parse_core_module(&mut module, Parser::new(0), wasm).ok()?;
    Some(module.finish())
}

struct Rewriter {
    /// How many functions the module imports. Ours come next, and move its own back.
    imports: u32,
    /// The type of a function of three addresses.
    ternary: u32,
    shortcuts: HashMap<u32, (usize, Shortcut)>,
    next_function: u32,
}

impl Rewriter {
    fn of(wasm: &[u8]) -> Option<Self> {
        let (mut imports, mut types, mut product, mut shortcuts) = (0, None, None, HashMap::new());
        for payload in Parser::new(0).parse_all(wasm) {
            match payload.ok()? {
                // Any import that is no function is refused later.
                Payload::ImportSection(section) => imports = section.count(),
                Payload::FunctionSection(section) => types = Some(section),
                Payload::CustomSection(section) => {
                    let KnownCustom::Name(names) = section.as_known() else { continue };
                    for names in names {
                        let Name::Function(names) = names.ok()? else { continue };
                        for function in names.into_iter().flatten() {
                            product = product
                                .or((function.name == "Fr_F1m_mul").then_some(function.index));
                            shortcuts
                                .extend(shortcut(function.name).map(|it| (function.index, it)));
                        }
                    }
                }
                _ => {}
            }
        }
        let ternary = types?.into_iter().nth(product?.checked_sub(imports)? as usize)?.ok()?;
        (imports > 0).then_some(Self { imports, ternary, shortcuts, next_function: imports })
    }
}

impl Reencode for Rewriter {
    type Error = Infallible;

    fn function_index(&mut self, index: u32) -> Rewritten<u32> {
        Ok(if index < self.imports { index } else { index + Operation::ALL.len() as u32 })
    }

    fn parse_import_section(
        &mut self,
        imports: &mut ImportSection,
        section: ImportSectionReader,
    ) -> Rewritten {
        reencode::utils::parse_import_section(self, imports, section)?;
        for operation in Operation::ALL {
            imports.import(field::MODULE, &operation.name(), EntityType::Function(self.ternary));
        }
        Ok(())
    }

    fn parse_custom_section(&mut self, _: &mut Module, _: CustomSectionReader) -> Rewritten {
        Ok(())
    }

    fn parse_function_body(&mut self, code: &mut CodeSection, body: FunctionBody) -> Rewritten {
        let (mut reader, mut locals) = (body.get_operators_reader()?, Vec::new());
        let known = self.shortcuts.remove(&self.next_function);
        self.next_function += 1;
        let Some((_, shortcut)) = known.filter(|it| it.0 == reader.clone().into_iter().count())
        else {
            return reencode::utils::parse_function_body(self, code, body);
        };
        for group in body.get_locals_reader()? {
            let (count, kind) = group?;
            locals.push((count, self.val_type(kind)?));
        }
        let own_locals = locals.iter().map(|group| group.0).sum();
        let mut function = Function::new([&locals[..], &[(2, ValType::I64)]].concat());
        shortcut.write(&mut function, own_locals, self.imports);
        while !reader.eof() {
            function.instruction(&self.parse_instruction(&mut reader)?);
        }
        code.function(&function);
        Ok(())
    }
}

impl Shortcut {
    /// It returns from the function, or else goes on to circom's code. Its two locals follow the function's own.
    fn write(&self, function: &mut Function, own_locals: u32, imports: u32) {
        let mut code = function.instructions();
        code.block(BlockType::Empty);
        match *self {
            Self::Native(operation, parameters) => {
                parameters.into_iter().for_each(|parameter| _ = code.local_get(parameter));
                code.call(imports + operation as u32);
            }
            Self::Small(ref instruction, least, end) => {
                let (a, b) = (3 + own_locals, 4 + own_locals);
                load_small(&mut code, 1, a);
                load_small(&mut code, 2, b);
                code.local_get(b)
                    .i64_const(least)
                    .i64_sub()
                    .i64_const(end - least)
                    .i64_ge_u()
                    .br_if(0);
                code.local_get(a).local_get(b);
                let mut code = function.instruction(instruction).instructions();
                if matches!(instruction, Instruction::I64Eq | Instruction::I64LtU) {
                    code.i64_extend_i32_u();
                }
                code.local_tee(a).i64_const(SMALL).i64_ge_u().br_if(0);
                code.local_get(0).local_get(a).i64_store(at(0));
            }
            Self::ToInt => {
                load_small(&mut code, 0, 1 + own_locals);
                code.local_get(1 + own_locals).i32_wrap_i64();
            }
            Self::CopyMany => {
                // A few are copied sooner than the call is made.
                code.local_get(2).i32_const(4).i32_lt_u().br_if(0);
                // circom copies upwards, which differs if the source runs into the destination.
                code.local_get(0).local_get(1).i32_sub();
                code.local_get(2).i32_const(ELEMENT_BYTES).i32_mul().i32_lt_u().br_if(0);
                code.local_get(0).local_get(1).local_get(2).i32_const(ELEMENT_BYTES).i32_mul();
                code.memory_copy(0, 0);
            }
        }
        function.instructions().return_().end();
    }
}

/// Sets the local `to` to the element at the address in `from`, or leaves the block if that is not small.
fn load_small(code: &mut InstructionSink, from: u32, to: u32) {
    code.local_get(from).i32_load8_u(at(7)).i32_const(LONG).i32_lt_u();
    code.if_(BlockType::Result(ValType::I64)).local_get(from).i64_load32_u(at(0)).else_();
    code.local_get(from).i32_load8_u(at(7)).i32_const(LONG).i32_ne().br_if(1);
    code.local_get(from).i64_load(at(16)).local_get(from).i64_load(at(24)).i64_or();
    code.local_get(from).i64_load(at(32)).i64_or().i64_const(0).i64_ne().br_if(1);
    code.local_get(from).i64_load(at(8)).end();
    code.local_tee(to).i64_const(SMALL).i64_ge_u().br_if(0);
}

fn at(offset: u64) -> MemArg {
    MemArg { offset, align: 0, memory_index: 0 }
}
