//! Keys on a PKCS#11 token.
//!
//! A module is a vendor's code, which can hang or crash. So call this only from a process that can be killed.

mod single_part;
mod uri;

use anyhow::{Context, Result, anyhow, bail};
use cryptoki::{
    context::{CInitializeArgs, CInitializeFlags, Pkcs11},
    error::{Error, RvError},
    mechanism::{
        Mechanism,
        eddsa::{EddsaParams, EddsaSignatureScheme},
    },
    object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle},
    session::{Session, UserType},
    slot::Slot,
    types::AuthPin,
};
use serde::{Deserialize, Serialize};

pub use self::uri::Uri;
use crate::{read_public_key, read_signature};

/// The failures that a caller must tell from the rest, since a token locks itself after a few wrong PINs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum PinError {
    #[error("the token needs a PIN; name a file with pin-source in the URI, or set DRIFTNET_PIN")]
    Missing,
    #[error("the token has refused the PIN")]
    Refused,
}

/// A session with the one token that a URI picks.
pub struct Token<'a> {
    uri: &'a Uri,
    session: Session,
    pin: Option<AuthPin>,
}

impl<'a> Token<'a> {
    pub fn open(uri: &'a Uri, pin: Option<&str>) -> Result<Self> {
        let path = uri.module();
        let module = Pkcs11::new(&path).map_err(brief).with_context(|| {
            format!("cannot load {path}; the URI's module-path must name the token's library")
        })?;
        let started = module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK));
        started.map_err(brief).with_context(|| format!("{path} does not start"))?;
        let slot = find_slot(&module, uri)?;
        let session = module.open_ro_session(slot).map_err(brief)?;
        let about = module.get_token_info(slot).map_err(brief)?;
        // A token with a keypad of its own takes the PIN there.
        if pin.is_none() && about.login_required() && !about.protected_authentication_path() {
            bail!(PinError::Missing);
        }
        let pin = pin.map(AuthPin::from);
        if pin.is_some() || about.login_required() {
            session.login(UserType::User, pin.as_ref()).map_err(brief)?;
        }
        Ok(Self { uri, session, pin })
    }

    pub fn sign(&self, message: &[u8]) -> Result<[u8; 64]> {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let key = self.find(ObjectClass::PRIVATE_KEY, "private")?;
        let about = self.session.get_attributes(key, &[AttributeType::AlwaysAuthenticate]).map_err(brief)?;
        if !about.contains(&Attribute::AlwaysAuthenticate(true)) {
            return read_signature(&self.session.sign(&mechanism, key, message).map_err(brief)?);
        }
        // Such a key, as in the signing slot of a PIV card, wants the PIN again once each signature has begun.
        self.session.sign_init(&mechanism, key).map_err(brief)?;
        self.session.login(UserType::ContextSpecific, self.pin.as_ref()).map_err(brief)?;
        read_signature(&single_part::sign(&self.uri.module(), &self.session, message).map_err(brief)?)
    }

    pub fn public_key(&self) -> Result<[u8; 32]> {
        let key = self.find(ObjectClass::PUBLIC_KEY, "public")?;
        match &self.session.get_attributes(key, &[AttributeType::EcPoint]).map_err(brief)?[..] {
            [Attribute::EcPoint(point)] => read_public_key(point),
            _ => bail!("the token does not give out the public key"),
        }
    }

    fn find(&self, class: ObjectClass, half: &str) -> Result<ObjectHandle> {
        let mut template = vec![Attribute::Class(class), Attribute::KeyType(KeyType::EC_EDWARDS)];
        template.extend(self.uri.bytes("object").map(Attribute::Label));
        template.extend(self.uri.bytes("id").map(Attribute::Id));
        match self.session.find_objects(&template).map_err(brief)?[..] {
            [key] => Ok(key),
            [] => bail!("the token has no {half} Ed25519 key with the URI's object and id"),
            _ => bail!("the URI fits several {half} keys on the token; add object or id to it"),
        }
    }
}

/// A URI that fits several tokens is refused, so that a PIN is never tried on a token that it is not for.
fn find_slot(module: &Pkcs11, uri: &Uri) -> Result<Slot> {
    let library = module.get_library_info().map_err(brief)?;
    let (mut picked, mut labels) = (Vec::new(), Vec::new());
    for id in module.get_slots_with_initialized_token().map_err(brief)? {
        let (slot, token) =
            (module.get_slot_info(id).map_err(brief)?, module.get_token_info(id).map_err(brief)?);
        let is_picked = uri.picks([
            token.label(),
            token.manufacturer_id(),
            token.serial_number(),
            token.model(),
            &id.id().to_string(),
            slot.slot_description(),
            slot.manufacturer_id(),
            library.library_description(),
            library.manufacturer_id(),
            &library.library_version().to_string(),
        ]);
        picked.extend(is_picked.then_some(id));
        labels.push(token.label().to_owned());
    }
    match picked[..] {
        [slot] => Ok(slot),
        [] if labels.is_empty() => bail!("no token is present"),
        [] => bail!("the URI fits none of the tokens that are present, which are {labels:?}"),
        _ => bail!("the URI fits several of the tokens {labels:?}; add token or serial to it"),
    }
}

/// The library's own words for a return code are a paragraph of the standard.
fn brief(error: Error) -> anyhow::Error {
    match error {
        Error::Pkcs11(RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange, _) => {
            PinError::Refused.into()
        }
        Error::Pkcs11(code, function) => anyhow!("the module answered C_{function:?} with {code:?}"),
        error => anyhow!("{error}"),
    }
}
