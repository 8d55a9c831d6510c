//! A relation's one encoding, which `docs/protocol.md` specifies. A number is two big-endian bytes.

use ark_ff::{BigInteger, PrimeField};

use crate::InvalidRelation::Encoding;
use crate::relation::Parts;
use crate::{
    Columns, Entry, Fr, Gate, InvalidRelation, Lookup, Node, NodeId, Polynomials, Relation,
};

type Result<T> = std::result::Result<T, InvalidRelation>;

impl Relation {
    /// Less than a megabyte.
    pub fn to_bytes(&self) -> Vec<u8> {
        let (mut out, Columns { fixed, wired, local }) = (Writer(Vec::new()), self.columns());
        out.numbers([fixed, wired, local, self.polynomials().nodes().len()]);
        self.polynomials().nodes().iter().for_each(|node| out.node(node));
        out.numbers([self.gates().len()]);
        for gate in self.gates() {
            out.name(&gate.name);
            out.numbers([gate.polynomial.index()]);
        }
        out.numbers([self.lookups().len()]);
        for lookup in self.lookups() {
            out.name(&lookup.name);
            out.entry(&lookup.entry);
        }
        self.table().into_iter().for_each(|table| out.entry(table));
        out.0
    }

    /// Accepts exactly what [`Self::to_bytes`] writes.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let (relation, rest) = Self::from_prefix(bytes)?;
        Encoding.unless(rest.is_empty()).map(|()| relation)
    }

    /// The relation at the start of `bytes`, and what follows it.
    pub fn from_prefix(bytes: &[u8]) -> Result<(Self, &[u8])> {
        let mut from = Reader(bytes);
        let [fixed, wired, local] =
            [from.number()?, from.number()?, from.number()?].map(Into::into);
        let polynomials = Polynomials(from.list(Reader::node)?);
        let gates = from.list(|from| Ok(Gate { name: from.name()?, polynomial: from.id()? }))?;
        let lookups = from.list(|from| Ok(Lookup { name: from.name()?, entry: from.entry()? }))?;
        let table = (!lookups.is_empty()).then(|| from.entry()).transpose()?;
        let columns = Columns { fixed, wired, local };
        Ok((Self::new(Parts { columns, polynomials, gates, lookups, table })?, from.0))
    }
}

struct Writer(Vec<u8>);

impl Writer {
    fn numbers(&mut self, numbers: impl IntoIterator<Item = usize>) {
        self.0.extend(numbers.into_iter().flat_map(|number| (number as u16).to_be_bytes()));
    }

    fn name(&mut self, name: &str) {
        self.numbers([name.len()]);
        self.0.extend(name.bytes());
    }

    fn node(&mut self, node: &Node) {
        match *node {
            Node::Constant(value) => {
                self.numbers([0]);
                self.0.extend(value.into_bigint().to_bytes_be());
            }
            Node::Fixed(column) => self.numbers([1, column.into()]),
            Node::Cell(column) => self.numbers([2, column.into()]),
            Node::Add(a, b) => self.numbers([3, a.index(), b.index()]),
            Node::Sub(a, b) => self.numbers([4, a.index(), b.index()]),
            Node::Mul(a, b) => self.numbers([5, a.index(), b.index()]),
        }
    }

    fn entry(&mut self, entry: &Entry) {
        self.numbers([entry.selector.index(), entry.tuple.len()]);
        self.numbers(entry.tuple.iter().map(|node| node.index()));
    }
}

struct Reader<'a>(&'a [u8]);

impl Reader<'_> {
    fn bytes(&mut self, count: usize) -> Result<&[u8]> {
        self.0.split_off(..count).ok_or(Encoding)
    }

    fn number(&mut self) -> Result<u16> {
        self.bytes(2)?.try_into().map(u16::from_be_bytes).map_err(|_| Encoding)
    }

    fn id(&mut self) -> Result<NodeId> {
        self.number().map(NodeId)
    }

    fn list<T>(&mut self, read: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        (0..self.number()?).map(|_| read(self)).collect()
    }

    fn name(&mut self) -> Result<String> {
        let length = self.number()?.into();
        String::from_utf8(self.bytes(length)?.to_vec()).map_err(|_| InvalidRelation::Name)
    }

    fn node(&mut self) -> Result<Node> {
        Ok(match self.number()? {
            0 => {
                let word = self.bytes(32)?;
                let value = Fr::from_be_bytes_mod_order(word);
                Encoding.unless(value.into_bigint().to_bytes_be() == word)?;
                Node::Constant(value)
            }
            1 => Node::Fixed(self.number()?),
            2 => Node::Cell(self.number()?),
            3 => Node::Add(self.id()?, self.id()?),
            4 => Node::Sub(self.id()?, self.id()?),
            5 => Node::Mul(self.id()?, self.id()?),
            _ => return Err(Encoding),
        })
    }

    fn entry(&mut self) -> Result<Entry> {
        Ok(Entry { selector: self.id()?, tuple: self.list(Self::id)? })
    }
}
