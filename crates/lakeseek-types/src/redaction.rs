//! Removes keys and secrets from messages.

use std::borrow::Cow;
use std::sync::LazyLock;

use regex::{Captures, Regex};

static SERDE_VALUE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"(?s)(invalid type: [a-z ]+) ["`].*(, expected )"#).expect("the pattern is valid")
});
/// Each has a group before and a group after the part to mask.
static SECRETS: LazyLock<[Regex; 4]> = LazyLock::new(|| {
    [
        // Users do not escape the reserved characters of a password. Digits and a slash are a port.
        r#"(://[^\s/:"]*:)(?:[^\s/"]*|\d*[^\s\d/"][^\s"]*)(@)"#,
        r#"(https?://)[^\s/:"]+(@)"#,
        r#"(?i)([?&;][a-z0-9_.-]*(?:password|pwd|secret|token|signature|sig|credential|key|code)=)[^\s&;"\\)]*()"#,
        r#"(?i)(\bpassword=)[^\s&;"\\)]*()"#,
    ]
    .map(|pattern| Regex::new(pattern).expect("the pattern is valid"))
});
static PARTITION_VALUE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"(/[^\s/="\\?&;]+?(?:=|%3[Dd]))[^\s/"\\]+"#).expect("the pattern is valid")
});
/// Hive does not escape spaces, so only the next slash ends a value. The exclusions keep this from
/// spanning the fields of a log line.
static PARTITION_DIRECTORIES: LazyLock<Regex> = LazyLock::new(|| {
    let value = r#"(?:[^/="\n:]|:[^\s/="])*"#;
    Regex::new(&format!(
        r#"(?:/[^\s/=":?]+={value}|/[^/="\n:?]+={value}[^\s/=":])+/"#
    ))
    .expect("the pattern is valid")
});

/// Removes the value that serde quotes when it has the wrong type.
pub fn redact_serde_message(message: &str) -> Cow<'_, str> {
    SERDE_VALUE.replace(message, "$1$2")
}

/// Masks the credentials and the secret query parameters of every URL in `text`.
pub fn redact_secrets(text: &str) -> String {
    SECRETS.iter().fold(text.to_owned(), |text, pattern| {
        pattern.replace_all(&text, "${1}***${2}").into_owned()
    })
}

/// Masks secrets and partition values. A table that is partitioned by its key column has keys in
/// its file paths.
pub fn redact_urls(text: &str) -> String {
    // Every pattern needs one of these. The search is slow, and overload causes many refusals.
    if !text.contains(['/', '=']) {
        return text.to_owned();
    }
    let text = redact_secrets(text);
    let text = PARTITION_DIRECTORIES.replace_all(&text, |directories: &Captures| {
        let pairs = directories[0]
            .split('/')
            .filter_map(|name| name.split_once('='));
        pairs.fold("/".to_owned(), |path, (name, _)| path + name + "=***/")
    });
    PARTITION_VALUE.replace_all(&text, "${1}***").into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serde_values_are_removed() {
        let error = serde_json::from_str::<Vec<u8>>(r#""a, expected \"b\"""#).unwrap_err();
        let message = error.to_string();
        assert!(redact_serde_message(&message).starts_with("invalid type: string, expected a seq"));
    }

    #[test]
    fn urls_keep_all_but_secrets_and_partition_values() {
        let cases = [
            (
                "postgres://user:a/b#c@host/db",
                "postgres://user:***@host/db",
            ),
            (
                "https://token@host/?api_key=a",
                "https://***@host/?api_key=***",
            ),
            ("host=a password=b user=c", "host=a password=*** user=c"),
            ("https://host/jwks?code=a", "https://host/jwks?code=***"),
            ("http://host:80/a@b", "http://host:80/a@b"),
            (
                "postgres://user:p@ss@host/db",
                "postgres://user:***@host/db",
            ),
            (
                "http://host:1/a?user=b&password=c&d=e",
                "http://host:1/a?user=b&password=***&d=e",
            ),
            (
                "s3://lake/id=42/day%3D1/a.parquet",
                "s3://lake/id=***/day%3D***/a.parquet",
            ),
            (
                "index=history url=http://host:80/a",
                "index=history url=http://host:80/a",
            ),
            (
                "read s3://a/name=Rashida Khan/user id=A B/at=2020-01-01 10:00/0_0: error",
                "read s3://a/name=***/user id=***/at=***/0_0: error",
            ),
            ("/a/user+id=Khan/é(1)=Khan/b", "/a/user+id=***/é(1)=***/b"),
            ("/a/id=S2hhbg%3D%3D/b", "/a/id=***/b"),
            ("/a/id%3DS2hhbg%3D%3D/b", "/a/id%3D***/b"),
        ];
        for (text, expected) in cases {
            assert_eq!(redact_urls(text), expected);
        }
        let line = "path=/a/b error=cannot read /c url=s3://d index=history directory=/e";
        assert_eq!(redact_urls(line), line);
    }
}
