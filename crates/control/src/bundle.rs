//! Records and deltas on their way to a station by hand: over the control socket, or in a file.
//!
//! A bundle is a label, then entries of `kind ‖ length ‖ bytes`. It is written and read as a stream, so a station
//! never holds more of it than one part at a time. Amendments come first and in order, and then the declarations, since the
//! rest may need them.

use std::io::{self, Read, Write};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use driftnet_node::{BundlePart, Ledger, Ledgers};
use driftnet_release::{
    Branch, Chunk, Content, Direct, MAX_RECORD_SIZE, Record, Release, Rollback, Trust, Verified, VerifyError,
};

const LABEL: &[u8; 18] = b"driftnet bundle 1\n";
/// How the label of every format begins.
const ANY_LABEL: &[u8] = b"driftnet bundle ";

const END: u8 = 0;
/// Begins an export, for a reader that has no station to ask.
const CHARTER: u8 = 1;
const RECORD: u8 = 2;
/// A manifest. Its whole delta follows, bare.
const DELTA: u8 = 3;

/// A part ends once it is this large. That is small beside the daemon's 32 MB, yet worth the cost of a sync.
const PART_SIZE: usize = 2 << 20;
/// A bundle that is shorter than this, and has no delta, may be a rollback. It is hurried as one.
pub const SHORT_BUNDLE: u64 = 1 << 20;

const CUT_SHORT: &str = "it is damaged or cut short; copy it again";
const NO_FRESH_EXPORT: &str = "it was not written by `driftnet export`, or that warned that it may be old; export again at a \
                               station that is up to date";
const LOSES_A_ROLLBACK: &str = "it moves this station to other amendments, which lack one of its rollbacks; export this \
                                station's records, and give them to `driftnet reunite` as --other";
const REFUSED: &str = "a record in it is refused";

pub struct BundleWriter<W>(W);

impl<W: Write> BundleWriter<W> {
    /// Begins with the ledger's amendments and declarations.
    pub fn new(out: W, ledger: &Ledger) -> io::Result<Self> {
        let mut bundle = Self::labelled(out)?;
        ledger.roots_records().into_iter().try_for_each(|record| bundle.record(record))?;
        Ok(bundle)
    }

    /// Begins with the charter, and all of the ledger's records.
    pub fn export(out: W, ledger: &Ledger) -> io::Result<Self> {
        let mut bundle = Self::labelled(out)?;
        bundle.entry(CHARTER, ledger.trust().bytes())?;
        let others = ledger.records().filter(|record| !record.content.is_roots());
        ledger.roots_records().into_iter().chain(others).try_for_each(|record| bundle.record(record))?;
        Ok(bundle)
    }

    /// An export that may be old has one record twice in a row. Every release of Driftnet imports that as any other export,
    /// and this one signs nothing by it. One with no records lacks its charter instead.
    pub fn unproven_export(out: W, ledger: &Ledger) -> io::Result<Self> {
        let Some(record) = ledger.records().min_by_key(|it| it.bytes.len()) else {
            return Self::labelled(out);
        };
        let mut bundle = Self::export(out, ledger)?;
        [record; 2].into_iter().try_for_each(|record| bundle.record(record))?;
        Ok(bundle)
    }

    pub fn record(&mut self, record: &Verified<Record>) -> io::Result<()> {
        self.entry(RECORD, &record.bytes)
    }

    /// `chunks` must be all of the delta, in order.
    pub fn delta(
        &mut self,
        manifest: &Verified<Record>,
        chunks: impl IntoIterator<Item = Result<Verified<Chunk>>>,
    ) -> Result<()> {
        let out = self.begin_delta(manifest)?;
        chunks.into_iter().try_for_each(|chunk| Ok(out.write_all(&chunk?.bytes)?))
    }

    /// Returns the writer to which the caller must write all of the delta, before anything else is added.
    pub fn begin_delta(&mut self, manifest: &Verified<Record>) -> io::Result<&mut W> {
        self.entry(DELTA, &manifest.bytes).map(|()| &mut self.0)
    }

    pub fn finish(mut self) -> io::Result<W> {
        self.entry(END, &[])?;
        Ok(self.0)
    }

    fn labelled(mut out: W) -> io::Result<Self> {
        out.write_all(LABEL)?;
        Ok(Self(out))
    }

    fn entry(&mut self, kind: u8, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all(&[&[kind][..], &(bytes.len() as u32).to_le_bytes(), bytes].concat())
    }
}

/// Believes nothing in a bundle until it has verified it.
pub struct BundleReader<R> {
    input: R,
    /// The fleet's keys, after the amendments that have been read so far.
    trust: Trust,
    /// An old export may hold records that a rotation has since dropped. They are no reason to refuse the rest.
    export: bool,
    /// Whether a record has come twice in a row.
    may_be_old: bool,
    /// The entry that has been read, and not yet dealt with.
    entry: (u8, Bytes),
    /// How many chunks of that entry's delta have been read.
    chunks_read: usize,
    fulfilled: Vec<Rollback>,
    /// Amendments that contradict the reader's, while a crossing may yet follow them.
    branch: Option<Branch>,
    /// The reader has crossed in this part. The station may need a later crossing, so the part takes every amendment.
    has_crossed: bool,
}

/// What a station would make of a bundle.
pub struct Inspected {
    pub ledgers: Ledgers,
    /// The bundle's release, if `publish` wrote the bundle.
    pub published: Option<Release>,
    pub has_deltas: bool,
    /// It was made from a station's records, so its amendments are in force there. Otherwise it is from the fleet's folder.
    pub is_from_a_station: bool,
}

impl<R: Read> BundleReader<R> {
    /// With no `trust`, the bundle must be an export, and its own charter is taken on faith.
    pub fn new(mut input: R, trust: Option<Trust>) -> Result<Self> {
        let label = read(&mut input, LABEL.len()).ok();
        match label.as_deref() {
            Some(label) if label == LABEL => {}
            Some(label) if label.starts_with(ANY_LABEL) => {
                bail!("a later Driftnet wrote it; install the later one")
            }
            _ => bail!("it was not written by `export`, `publish --out` or the like"),
        }
        let mut entry = read_entry(&mut input)?;
        let export = entry.0 == CHARTER;
        let charter = export.then(|| Trust::from_bytes(entry.1.clone())).transpose().context(CUT_SHORT)?;
        let trust = trust.or(charter.clone()).context(NO_FRESH_EXPORT)?;
        if let Some(charter) = charter {
            ensure!(charter.bytes() == trust.bytes(), "it is another fleet's");
            entry = read_entry(&mut input)?;
        }
        Ok(Self {
            input,
            trust,
            export,
            may_be_old: false,
            entry,
            chunks_read: 0,
            fulfilled: Vec::new(),
            branch: None,
            has_crossed: false,
        })
    }

    /// Adds the bundle's records to those that are `known`. The bundle's deltas are verified, and dropped.
    pub fn merge_into(self, known: Option<Ledgers>) -> Result<Ledgers> {
        Ok(self.inspect(known)?.ledgers)
    }

    /// Merges as [`merge_into`](Self::merge_into) does, and says what kind of bundle it is.
    pub fn inspect(mut self, known: Option<Ledgers>) -> Result<Inspected> {
        let stands_alone = known.is_none();
        let (mut is_from_a_station, mut has_deltas) = (self.export, false);
        let (mut ledgers, mut published) = (known.unwrap_or_else(|| Ledgers::new(self.trust.clone())), None);
        while let Some(part) = self.next_part()? {
            if !self.export && !part.chunks.is_empty() {
                published = part.records[0].content.release().cloned();
            }
            has_deltas |= !part.chunks.is_empty();
            is_from_a_station |= part.records.iter().any(|it| !it.content.is_roots());
            ledgers.import(part.records);
            ensure!(ledgers.trust().fork_with(&self.trust).is_none(), LOSES_A_ROLLBACK);
        }
        ensure!(!(stands_alone && self.may_be_old), NO_FRESH_EXPORT);
        Ok(Inspected { ledgers, published, has_deltas, is_from_a_station })
    }

    /// The rollbacks that have been passed over, since a rotation has withdrawn what they forbid.
    pub fn fulfilled(&self) -> &[Rollback] {
        &self.fulfilled
    }

    pub fn is_export(&self) -> bool {
        self.export
    }

    /// Whether the last part left no delta unfinished.
    pub fn is_between_deltas(&self) -> bool {
        self.chunks_read == 0
    }

    /// The next part to submit, or `None` at the bundle's end.
    pub fn next_part(&mut self) -> Result<Option<BundlePart>> {
        // An export from an island may have a release that the rest of the fleet has withdrawn.
        while self.export
            && self.entry.0 == DELTA
            && let Some(release) = self.trust.withdrawn(&self.entry.1)
        {
            self.read_chunks(&release)?;
        }
        match self.entry.0 {
            END if self.entry.1.is_empty() => self.end().map(|()| None),
            RECORD => self.records().map(Some),
            DELTA => self.chunks().map(Some),
            _ => bail!(CUT_SHORT),
        }
    }

    /// The end is five zeros, and so is the start of a tail that was never written.
    fn end(&mut self) -> Result<()> {
        let mut rest = Vec::new();
        self.input.by_ref().take(ANY_LABEL.len() as u64).read_to_end(&mut rest).context(CUT_SHORT)?;
        ensure!(rest != ANY_LABEL, "another bundle is joined to it; hand them in one by one");
        ensure!(rest.is_empty(), CUT_SHORT);
        Ok(())
    }

    fn records(&mut self) -> Result<BundlePart> {
        let (mut part, mut size) = (BundlePart::default(), 0);
        while self.entry.0 == RECORD && (size < PART_SIZE || self.branch.is_some() || self.has_crossed) {
            size += self.entry.1.len();
            if Branch::follow(&mut self.branch, &self.trust, &self.entry.1) {
                part.records.extend(self.cross_if_ordered());
            } else if self.branch.is_some() {
                break;
            } else if let Some(record) = self.verify_entry()? {
                self.trust.amend(&record);
                self.has_crossed &= matches!(record.content, Content::Amendment(_));
                part.records.push(record);
            }
            let next = read_entry(&mut self.input)?;
            self.may_be_old |= next == self.entry;
            self.entry = next;
        }
        if self.branch.is_some() { Err(VerifyError::Fork).context(REFUSED) } else { Ok(part) }
    }

    /// Returns the other branch's amendments, if the reader now follows it. The station decides again, by its own rollbacks.
    fn cross_if_ordered(&mut self) -> Vec<Verified<Record>> {
        let ordered = self.branch.take_if(|branch| self.trust.crossing_to(branch.trust(), &[]).is_some());
        let Some(branch) = ordered else { return Vec::new() };
        let amendments = branch.amendments().to_vec();
        self.trust = branch.trust().clone();
        self.has_crossed = true;
        amendments
    }

    fn chunks(&mut self) -> Result<BundlePart> {
        let manifest = self.verify_entry()?.context(CUT_SHORT)?;
        let release = manifest.content.release().context(CUT_SHORT)?;
        let chunks = self.read_chunks(release)?;
        Ok(BundlePart { records: vec![manifest], chunks })
    }

    fn read_chunks(&mut self, release: &Release) -> Result<Vec<Verified<Chunk>>> {
        let delta = release.delta.as_ref().context(CUT_SHORT)?;
        let (size, mut chunks) = (delta.cut.chunk_size as usize, Vec::new());
        for &hash in delta.chunks.iter().skip(self.chunks_read).take(PART_SIZE.div_ceil(size)) {
            let bytes = read(&mut self.input, size.min(delta.len as usize - self.chunks_read * size))?;
            chunks.push(Chunk::verify(bytes, hash, &Direct).context(CUT_SHORT)?);
            self.chunks_read += 1;
        }
        if self.chunks_read == delta.chunks.len() {
            (self.entry, self.chunks_read) = (read_entry(&mut self.input)?, 0);
        }
        Ok(chunks)
    }

    fn verify_entry(&mut self) -> Result<Option<Verified<Record>>> {
        match self.trust.verify(self.entry.1.clone()) {
            // Any bundle may begin with a label that has been replaced since.
            Err(VerifyError::Lapsed) => Ok(None),
            Err(VerifyError::Outdated) => {
                match self.trust.fulfilled(&self.entry.1) {
                    None if !self.export => return Err(VerifyError::Outdated).context(REFUSED),
                    rollback => self.fulfilled.extend(rollback),
                }
                Ok(None)
            }
            result => result.map(Some).context(REFUSED),
        }
    }
}

/// Adds the records to the ledgers. Returns those that were new to them, and that they have kept.
pub fn news(ledgers: &mut Ledgers, mut records: Vec<Verified<Record>>) -> Vec<Verified<Record>> {
    let all = records.clone();
    records.retain(|it| ledgers.record(it.id.into()).is_none());
    ledgers.import(all);
    records.retain(|it| ledgers.record(it.id.into()).is_some());
    records
}

/// Reads a bundle up to its first delta or its end, and returns whether it has a delta. Nothing is verified.
pub fn has_a_delta(mut input: impl Read) -> Result<bool> {
    read(&mut input, LABEL.len())?;
    loop {
        match read_entry(&mut input)?.0 {
            CHARTER | RECORD => {}
            kind => return Ok(kind != END),
        }
    }
}

fn read_entry(input: &mut impl Read) -> Result<(u8, Bytes)> {
    let head = read(input, 5)?;
    let len = u32::from_le_bytes([head[1], head[2], head[3], head[4]]) as usize;
    ensure!(len <= MAX_RECORD_SIZE, CUT_SHORT);
    Ok((head[0], read(input, len)?))
}

fn read(input: &mut impl Read, len: usize) -> Result<Bytes> {
    let mut bytes = vec![0; len];
    input.read_exact(&mut bytes).context(CUT_SHORT)?;
    Ok(bytes.into())
}
