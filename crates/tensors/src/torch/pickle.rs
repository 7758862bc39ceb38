//! Reads what a pickle says about its tensors, and runs none of it.
//!
//! A pickle is a program for a stack machine. This keeps track of the stack, but imports nothing and calls nothing. It
//! recognises the calls by which PyTorch rebuilds a tensor, and takes the result of every other to be an unknown value.

use std::{collections::BTreeMap, fmt};

use crate::{Parsed, Unknown};

/// A pickle can use one long value for many tensors, so these bound the memory that each may take.
const MAX_AXES: usize = 16;
const MAX_NAME: usize = 512;

/// `torch.package` numbers its storages, and every other form names them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key<'a> {
    Name(&'a str),
    Number(u64),
}

impl fmt::Display for Key<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Name(name) => name.fmt(f),
            Self::Number(number) => number.fmt(f),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Storage<'a> {
    /// A name such as `FloatStorage`.
    pub class: &'a str,
    pub key: Key<'a>,
    pub count: u64,
}

pub struct Axis {
    pub len: u64,
    pub stride: u64,
}

pub struct Described<'a> {
    /// The tensor's key in the first dictionary that holds it.
    pub name: &'a str,
    pub storage: Key<'a>,
    /// Its storage's class, or else a name such as `float8_e5m2` for a type that has no class of storage.
    pub element: &'a str,
    pub offset: u64,
    pub axes: Vec<Axis>,
}

/// Tuples, storages and tensors go by their numbers in the lists of a [`Scan`].
#[derive(Clone, Copy)]
enum Value<'a> {
    Unknown,
    Integer(u64),
    Text(&'a str),
    /// The name of a function or class, without its module.
    Global(&'a str),
    Tuple(usize),
    Storage(usize),
    Tensor(usize),
}

#[derive(Default)]
pub struct Scan<'a> {
    pub tensors: Vec<Described<'a>>,
    pub storages: Vec<Storage<'a>>,
    tuples: Vec<Vec<Value<'a>>>,
    rest: &'a [u8],
    has_run_out: bool,
    stack: Vec<Value<'a>>,
    /// The heights of the stack at which lists of values begin.
    marks: Vec<usize>,
    memo: BTreeMap<u64, Value<'a>>,
}

impl<'a> Scan<'a> {
    /// Takes one pickle off the front of `bytes`.
    pub fn of(bytes: &mut &'a [u8]) -> Parsed<Self> {
        let mut scan = Self { rest: bytes, ..Self::default() };
        while let Some(code) = scan.take(1).map(|code| code[0]).filter(|&code| code != b'.') {
            if scan.follow(code).is_none() && !scan.has_run_out {
                return Err(Unknown(format!("its pickle is not understood at opcode {code:#04x}")).into());
            }
        }
        if scan.has_run_out {
            return Err("its pickle is cut short".into());
        }
        *bytes = scan.rest;
        Ok(scan)
    }

    /// The comments give the opcodes' names in Python's `pickletools`.
    fn follow(&mut self, code: u8) -> Option<()> {
        match code {
            0x80 => _ = self.take(1)?,                                   // PROTO
            0x95 => _ = self.take(8)?,                                   // FRAME
            b'(' => self.marks.push(self.stack.len()),                   // MARK
            b'0' | b'a' | b'b' => _ = self.stack.pop()?,                 // POP, APPEND, BUILD
            b'1' | b'e' | 0x90 => _ = self.pop_to_mark()?,               // POP_MARK, APPENDS, ADDITEMS
            b's' => self.pop(2).map(|items| self.name(&items))?,         // SETITEM
            b'u' => self.pop_to_mark().map(|items| self.name(&items))?,  // SETITEMS
            b'q' => self.integer(1).and_then(|key| self.remember(key))?, // BINPUT
            b'r' => self.integer(4).and_then(|key| self.remember(key))?, // LONG_BINPUT
            0x94 => self.remember(self.memo.len() as u64)?,              // MEMOIZE
            _ => self.value(code).map(|value| self.stack.push(value))?,
        }
        Some(())
    }

    /// The value that an opcode pushes.
    fn value(&mut self, code: u8) -> Option<Value<'a>> {
        let text = |bytes| str::from_utf8(bytes).map_or(Value::Unknown, Value::Text);
        match code {
            // NONE, EMPTY_LIST, EMPTY_DICT, NEWTRUE, NEWFALSE, EMPTY_SET
            b'N' | b']' | b'}' | 0x88 | 0x89 | 0x8f => Some(Value::Unknown),
            b'K' => self.integer(1).map(Value::Integer), // BININT1
            b'M' => self.integer(2).map(Value::Integer), // BININT2
            b'J' => self.integer(4).map(Value::Integer), // BININT
            0x8a => self.counted(1).map(little_endian).map(Value::Integer), // LONG1
            b'G' => self.take(8).map(|_| Value::Unknown), // BINFLOAT
            b'U' | b'C' | 0x8c => self.counted(1).map(text), // SHORT_BINSTRING, SHORT_BINBYTES, SHORT_BINUNICODE
            b'T' | b'B' | b'X' => self.counted(4).map(text), // BINSTRING, BINBYTES, BINUNICODE
            0x8b => self.counted(4).map(|_| Value::Unknown), // LONG4
            0x8d | 0x8e | 0x96 => self.counted(8).map(text), // BINUNICODE8, BINBYTES8, BYTEARRAY8
            b'h' => self.integer(1).and_then(|key| self.memo.get(&key).copied()), // BINGET
            b'j' => self.integer(4).and_then(|key| self.memo.get(&key).copied()), // LONG_BINGET
            b'2' => self.stack.last().copied(),              // DUP
            b')' => Some(self.tuple(Vec::new())),            // EMPTY_TUPLE
            0x85..=0x87 => self.pop(usize::from(code - 0x84)).map(|items| self.tuple(items)), // TUPLE1 to TUPLE3
            b't' => self.pop_to_mark().map(|items| self.tuple(items)),                        // TUPLE
            b'l' | b'd' | b'o' | 0x91 => self.pop_to_mark().map(|_| Value::Unknown), // LIST, DICT, OBJ, FROZENSET
            0x81 => self.pop(2).map(|_| Value::Unknown),                             // NEWOBJ
            0x92 => self.pop(3).map(|_| Value::Unknown),                             // NEWOBJ_EX
            b'c' => self.line().and(self.line()).map(Value::Global),                 // GLOBAL
            0x93 => self.pop(2).map(|names| global(names[1])),                       // STACK_GLOBAL
            b'Q' => self.stack.pop().map(|id| self.storage(id).unwrap_or(Value::Unknown)), // BINPERSID
            b'R' => self.pop(2).map(|call| self.tensor(call[0], call[1]).unwrap_or(Value::Unknown)), // REDUCE
            _ => None,
        }
    }

    fn take(&mut self, len: usize) -> Option<&'a [u8]> {
        if len > self.rest.len() {
            (self.rest, self.has_run_out) = (&[], true);
        }
        self.rest.split_off(..len)
    }

    fn integer(&mut self, len: usize) -> Option<u64> {
        self.take(len).map(little_endian)
    }

    /// Bytes that follow their count, which is itself `len` bytes long.
    fn counted(&mut self, len: usize) -> Option<&'a [u8]> {
        let count = self.integer(len)?;
        self.take(count.try_into().ok()?)
    }

    fn line(&mut self) -> Option<&'a str> {
        let len = self.rest.iter().position(|&byte| byte == b'\n').unwrap_or(self.rest.len());
        str::from_utf8(&self.take(len + 1)?[..len]).ok()
    }

    fn pop(&mut self, count: usize) -> Option<Vec<Value<'a>>> {
        Some(self.stack.split_off(self.stack.len().checked_sub(count)?))
    }

    fn pop_to_mark(&mut self) -> Option<Vec<Value<'a>>> {
        let count = self.stack.len().checked_sub(self.marks.pop()?)?;
        self.pop(count)
    }

    fn remember(&mut self, key: u64) -> Option<()> {
        self.memo.insert(key, *self.stack.last()?);
        Some(())
    }

    fn tuple(&mut self, items: Vec<Value<'a>>) -> Value<'a> {
        self.tuples.push(items);
        Value::Tuple(self.tuples.len() - 1)
    }

    fn items(&self, tuple: Value) -> Option<&[Value<'a>]> {
        if let Value::Tuple(number) = tuple { Some(&self.tuples[number]) } else { None }
    }

    /// Names each tensor among a dictionary's keys and values.
    fn name(&mut self, items: &[Value<'a>]) {
        for item in items.chunks(2) {
            if let [Value::Text(name), Value::Tensor(number)] = *item
                && self.tensors[number].name.is_empty()
                && name.len() <= MAX_NAME
            {
                self.tensors[number].name = name;
            }
        }
    }

    fn storage(&mut self, id: Value) -> Option<Value<'a>> {
        let [Value::Text("storage"), Value::Global(class), key, _, Value::Integer(count), ..] =
            *self.items(id)?
        else {
            return None;
        };
        let key = match key {
            Value::Text(name) => Key::Name(name.get(..name.len().min(MAX_NAME))?),
            Value::Integer(number) => Key::Number(number),
            _ => return None,
        };
        self.storages.push(Storage { class, key, count });
        Some(Value::Storage(self.storages.len() - 1))
    }

    /// The tensor that a call would return.
    fn tensor(&mut self, function: Value<'a>, arguments: Value<'a>) -> Option<Value<'a>> {
        // A tensor that has attributes, or is of a subclass, wraps the usual call in another.
        let (function, arguments) = match (function, self.items(arguments)?) {
            (Value::Global("_rebuild_from_type" | "_rebuild_from_type_v2"), &[inner, _, arguments, _]) => {
                (inner, arguments)
            }
            _ => (function, arguments),
        };
        let Value::Global(function) = function else { return None };
        match (function.strip_prefix("_rebuild_")?, self.items(arguments)?) {
            ("parameter" | "parameter_with_state", &[tensor, ..]) => Some(tensor),
            (
                version @ ("tensor" | "tensor_v2" | "tensor_v3" | "qtensor"),
                &[Value::Storage(storage), Value::Integer(offset), lens, strides, ref rest @ ..],
            ) => {
                let axes =
                    self.items(lens)?.iter().zip(self.items(strides)?).take(MAX_AXES).map(
                        |axis| match axis {
                            (&Value::Integer(len), &Value::Integer(stride)) => Some(Axis { len, stride }),
                            _ => None,
                        },
                    );
                let axes = axes.collect::<Option<_>>()?;
                let storage = self.storages[storage];
                let element = match (version, rest) {
                    ("tensor_v3", &[_, _, Value::Global(element), ..]) => element,
                    _ => storage.class,
                };
                self.tensors.push(Described { name: "", storage: storage.key, element, offset, axes });
                Some(Value::Tensor(self.tensors.len() - 1))
            }
            _ => None,
        }
    }
}

fn global(name: Value) -> Value {
    if let Value::Text(name) = name { Value::Global(name) } else { Value::Unknown }
}

/// Only the lowest eight bytes count.
fn little_endian(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte))
}
