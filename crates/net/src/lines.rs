//! The two forms of a stream of JSON lines.

/// Only HTTP's last chunk shows that these are whole.
pub const JSON_LINES: &str = "application/jsonl";
/// These are whole only if the last is [`END_LINE`]. A client asks for them in `Accept`, and a
/// worker that gives them says so in `Content-Type`.
pub const MARKED_JSON_LINES: &str = "application/jsonl; end=marked";
/// No other line is spelled so.
pub const END_LINE: &[u8] = b"{\"end\":true}\n";
