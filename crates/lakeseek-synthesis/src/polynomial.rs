//! Arithmetic modulo the generator of CRC-32, in its bit order: bit 31 is the coefficient of x^0.
//!
//! A CRC is linear. If a little-endian word `w` is combined by exclusive or into a message, `n`
//! bytes before its end, the message's CRC changes by `w` times x^(8n).

pub const ONE: u32 = 1 << 31;
/// x^32, which is also the generator without its highest term.
const X_POWER_32: u32 = 0xedb8_8320;

/// Item `[i][b]` is the product of `b << 8 * i` and x^32.
const WORD_SHIFT_TABLES: [[u32; 256]; 4] = {
    let mut tables = [[0; 256]; 4];
    let mut index = 0;
    while index < 1024 {
        let (mut value, mut step) = ((index as u32 % 256) << (index / 256 * 8), 0);
        while step < 32 {
            value = value >> 1 ^ ((value & 1) * X_POWER_32);
            step += 1;
        }
        tables[index / 256][index % 256] = value;
        index += 1;
    }
    tables
};

/// Multiplies by x^32.
#[inline]
pub fn shift_by_word(value: u32) -> u32 {
    let bytes = WORD_SHIFT_TABLES.iter().zip(value.to_le_bytes());
    bytes.fold(0, |sum, (table, byte)| sum ^ table[usize::from(byte)])
}

#[inline]
pub fn multiply(left: u32, right: u32) -> u32 {
    // An integer product of every fourth bit has at most 8 terms in a position, so its carries stay
    // in the three bits between the positions.
    const MASK: u64 = 0x1111_1111_1111_1111;
    let [left, right] = [left, right].map(|it| [0, 1, 2, 3].map(|n| u64::from(it) & MASK << n));
    let product = (0..4).fold(0, |product, phase| {
        let terms = (0..4).map(|index| left[index] * right[(4 + phase - index) % 4]);
        product | terms.fold(0, |sum, term| sum ^ term) & MASK << phase
    });
    (product >> 31) as u32 ^ shift_by_word((product << 1) as u32)
}

/// Returns x^(8 * `byte_count`).
pub fn compute_byte_shift(byte_count: u64) -> u32 {
    let bits = (0..u64::BITS - byte_count.leading_zeros()).rev();
    bits.fold(ONE, |power, bit| {
        let factor = ONE >> (8 * (byte_count >> bit & 1));
        multiply(multiply(power, power), factor)
    })
}

#[cfg(test)]
mod tests {
    use lakeseek_bench::model::{Random, Stream};

    use super::*;

    #[test]
    fn product_predicts_the_checksum_of_a_changed_message() {
        let mut random = Random::new(1, Stream::Row, 0);
        for length in [4, 5, 64, 1_000, 70_001] {
            for word in [u32::MAX, 1, ONE, random.sample_bits() as u32] {
                let mut message = Vec::from_iter((0..length).map(|_| random.sample_bits() as u8));
                let original = crc32fast::hash(&message);
                let offset = random.sample_below(length - 3);
                let target = message[offset as usize..].iter_mut();
                (target.zip(word.to_le_bytes())).for_each(|(byte, mask)| *byte ^= mask);
                let change = multiply(word, compute_byte_shift(length - offset));
                assert_eq!(crc32fast::hash(&message), original ^ change);
            }
        }
    }
}
