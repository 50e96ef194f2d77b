//! Reads the file of `--keys-file`, and encodes its lines.
//!
//! A misread key has no copies, and would be reported as erased. So a line that may have been
//! meant differently is an error. Errors name the line but not the key, which is personal data.

use std::path::Path;
use std::sync::LazyLock;

use anyhow::{Context, bail, ensure};
use lakeseek_types::wire::KeyParts;
use lakeseek_types::{KeyCodec, KeyType};
use regex::Regex;
use unicode_normalization::is_nfc;

use super::erasure::RequestedKey;

static ADDED_SYNTAX: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(r#"[ ,;|"`，；、„‚\p{Pi}\p{Pf}]|^(['#=\p{Ps}<]|//|--)|^mailto:|^b'|^-?\d+\.0$"#)
});
static INVISIBLE_CHARACTER: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(r"[\p{Cc}\p{Cf}\p{Default_Ignorable_Code_Point}\u{fffd}[\s&&[^ ]]]")
});
static ROUNDED_NUMBER: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"^-?\d(\.\d+)?[eE]\+\d+$"));
static CONTROL_ESCAPE: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"^([^\\]|\\.)*\\[bfnrt]"));

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is valid")
}

pub(super) fn read_keys_file(path: &Path) -> anyhow::Result<Vec<RequestedKey>> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read --keys-file {} as UTF-8 text", path.display()))?;
    let lines = text
        .trim_start_matches('\u{feff}')
        .lines()
        .flat_map(|line| line.split('\r'));
    let keys = lines.zip(1..).filter(|(text, _)| !text.trim().is_empty());
    let keys = Vec::from_iter(keys.map(|(text, number)| RequestedKey {
        texts: vec![text.into()],
        line: Some(number),
    }));
    ensure!(
        !keys.is_empty(),
        "--keys-file {} has no key",
        path.display()
    );
    Ok(keys)
}

/// Returns the only one of `parts` itself if a keys file reads it so, and otherwise JSON in ASCII.
pub(crate) fn encode_line(parts: &[String], codec: &KeyCodec) -> String {
    match parts {
        [key]
            if !key.is_empty() && decode_line(key, codec).is_ok_and(|decoded| decoded == parts) =>
        {
            key.clone()
        }
        [key] => encode_string(key),
        _ => format!(
            "[{}]",
            Vec::from_iter(parts.iter().map(|part| encode_string(part))).join(",")
        ),
    }
}

fn encode_string(key: &str) -> String {
    let escape_unit = |unit: u16| match u8::try_from(unit) {
        Ok(byte @ (b'"' | b'\\')) => format!("\\{}", char::from(byte)),
        Ok(byte @ b' '..=b'~') => char::from(byte).into(),
        _ => format!("\\u{unit:04x}"),
    };
    format!(
        "\"{}\"",
        String::from_iter(key.encode_utf16().map(escape_unit))
    )
}

/// Returns the parts of the key of one line, as `--key` would spell them.
pub(super) fn decode_line(line: &str, codec: &KeyCodec) -> anyhow::Result<Vec<String>> {
    if let [key_type] = codec.part_types() {
        return Ok(vec![decode_single_part(line, *key_type)?]);
    }
    check_characters(line)?;
    let Ok(KeyParts::List(parts)) = serde_json::from_str(line) else {
        bail!(
            r#"the index has several key columns, so each line must be a JSON array of strings or integers, such as ["acme", 7]"#
        );
    };
    Ok(parts)
}

fn decode_single_part(line: &str, key_type: KeyType) -> anyhow::Result<String> {
    if line.starts_with('"') {
        ensure!(
            !CONTROL_ESCAPE.is_match(line),
            r"the line has a backslash that CSV and JSON read differently; write \\ for a backslash, or \u0009 for a tab"
        );
        return serde_json::from_str(line)
            .ok()
            .context("the line starts with a quote, but is not one JSON string")
            .and_then(|key| check_characters(line).map(|()| key));
    }
    if key_type != KeyType::String {
        ensure!(
            !ROUNDED_NUMBER.is_match(line.trim()),
            "the key is a number that a spreadsheet may have rounded; write all its digits"
        );
        return Ok(line.trim().into());
    }
    // Any text is a string key, so parsing cannot notice what an editor or a spreadsheet added.
    check_characters(line)?;
    ensure!(
        !ADDED_SYNTAX.is_match(line) && !ROUNDED_NUMBER.is_match(line),
        "the line has a space, a column separator, a quote, brackets, a comment or a rounded \
         number; if that is part of the key, write the line as a JSON string in double quotes"
    );
    Ok(line.into())
}

/// Quotes do not show that such characters are meant, because a CSV writer adds them to any text.
fn check_characters(line: &str) -> anyhow::Result<()> {
    ensure!(
        !INVISIBLE_CHARACTER.is_match(line) && is_nfc(line),
        r"the key has an invisible, replaced or decomposed character; if that is part of the key, write it as \uXXXX in a JSON string"
    );
    Ok(())
}
