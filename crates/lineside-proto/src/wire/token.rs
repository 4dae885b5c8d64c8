//! Lets a request be written before its token is known.

use super::introduction::KNOCK;
use super::malformed::{HAS_SECTIONS, HEADER_BYTES};
use super::{Reader, Tag, Writer};

/// Puts this token into a request that we have written. Every kind but a hello and a knock begins its fixed part with it.
pub(crate) fn replace_token(request: &mut [u8], token: Tag) {
    if request[2] == KNOCK {
        return;
    }
    let mut reader = Reader(&request[HEADER_BYTES..]);
    if request[2] & HAS_SECTIONS != 0 {
        _ = reader.get::<&[u8]>();
    }
    let fixed_part = request.len() - reader.0.len();
    Writer::new(&mut request[fixed_part..]).put(&token);
}
