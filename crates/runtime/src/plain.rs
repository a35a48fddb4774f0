//! Skipping the text that needs no escape.

/// How many bytes at the start of `text` stand for themselves in a JSON string, and are ASCII.
///
/// It tests a word at a time. A subtraction borrows only from the bytes after one that
/// matches, so the lowest bit that is set marks the first match exactly.
#[inline]
pub(crate) fn plain_prefix(text: &[u8]) -> usize {
    const ONES: u64 = u64::from_le_bytes([1; 8]);
    let (words, rest) = text.as_chunks::<8>();
    for (index, word) in words.iter().enumerate() {
        let word = u64::from_le_bytes(*word);
        let equal_to = |byte: u8| (word ^ (ONES * u64::from(byte))).wrapping_sub(ONES);
        let control = word.wrapping_sub(ONES * u64::from(b' '));
        let matches = (word | control | equal_to(b'"') | equal_to(b'\\')) & (ONES << 7);
        if matches != 0 {
            return 8 * index + matches.trailing_zeros() as usize / 8;
        }
    }
    let is_plain = |byte: &&u8| matches!(byte, b' '..0x80) && !matches!(byte, b'"' | b'\\');
    8 * words.len() + rest.iter().take_while(is_plain).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_special_byte_is_found_wherever_it_is() {
        for byte in 0..=u8::MAX {
            let is_special = byte < b' ' || !byte.is_ascii() || b"\"\\".contains(&byte);
            for place in 0..19 {
                let mut text = *b" !#[]~\x7f !#[]~\x7f !#[]\"";
                text[place] = byte;
                assert_eq!(plain_prefix(&text), if is_special { place } else { 19 });
            }
        }
    }
}
