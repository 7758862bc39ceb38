//! `C_Sign` by itself. `cryptoki` calls it only straight after `C_SignInit`, which leaves no room for a login between
//! the two, and tokens do not sign with Ed25519 in several parts.

use std::ptr;

use cryptoki::{
    context::Function,
    error::{Error, Result, Rv},
    session::Session,
};

/// Ample for a signature of Ed25519 in any form.
const ROOM: usize = 256;

/// Ends the signature that `session` has begun. `module` is the path of the library that gave the session.
#[allow(unsafe_code, reason = "cryptoki has no safe way to log in during a signature")]
pub fn sign(module: &str, session: &Session, message: &[u8]) -> Result<Vec<u8>> {
    // SAFETY: the session keeps this library loaded, so opening it again runs none of its code.
    let library = unsafe { cryptoki_sys::Pkcs11::new(module) }?;
    let list = *library.C_GetFunctionList.as_ref().map_err(|_| Error::NullFunctionPointer)?;
    let mut functions = ptr::null_mut();
    // SAFETY: the call only writes the pointer that it is given.
    Rv::from(unsafe { list(&raw mut functions) }).into_result(Function::GetFunctionList)?;
    // SAFETY: the call succeeded, so the pointer is to a table that lasts as long as the library.
    let sign = unsafe { functions.as_ref() }.and_then(|it| it.C_Sign).ok_or(Error::NullFunctionPointer)?;
    let (mut message, mut signature, mut len) = (message.to_vec(), vec![0; ROOM], ROOM.try_into()?);
    let (data, data_len) = (message.as_mut_ptr(), message.len().try_into()?);
    // SAFETY: each buffer is ours, and is as long as the call is told.
    let answer = unsafe { sign(session.handle(), data, data_len, signature.as_mut_ptr(), &raw mut len) };
    Rv::from(answer).into_result(Function::Sign)?;
    signature.truncate(len.try_into()?);
    Ok(signature)
}
