//! A shard's connection string, read as libpq reads it: a URL, or `name=value` pairs.
//!
//! The driver's own parser turns away half of libpq's parameters, and misreads some. Here each is
//! obeyed, or cannot matter, or is refused by name. No message repeats a value, which may be a secret.

use std::collections::BTreeMap;
use std::env::{self, VarError};
use std::net::IpAddr;

use percent_encoding::percent_decode_str;

use crate::Error;

const PORT_DEFAULT: u16 = 5432;
const URL_ADVICE: &str = "give one like postgres://user@host:port,host:port/database";

/// None says where a shard is, since one environment serves them all.
const VARIABLES: [(&str, &str); 14] = [
    ("PGPASSWORD", "password"),
    ("PGSSLMODE", "sslmode"),
    ("PGSSLROOTCERT", "sslrootcert"),
    ("PGSSLCERT", "sslcert"),
    ("PGSSLKEY", "sslkey"),
    ("PGSSLCRL", "sslcrl"),
    ("PGSSLCRLDIR", "sslcrldir"),
    ("PGSSLSNI", "sslsni"),
    ("PGSSLNEGOTIATION", "sslnegotiation"),
    ("PGSSLMINPROTOCOLVERSION", "ssl_min_protocol_version"),
    ("PGSSLMAXPROTOCOLVERSION", "ssl_max_protocol_version"),
    ("PGCHANNELBINDING", "channel_binding"),
    ("PGREQUIREAUTH", "require_auth"),
    ("PGGSSENCMODE", "gssencmode"),
];

/// A worker has its own name, encoding and timeouts, and always looks for the primary.
const WITHOUT_EFFECT: [&str; 16] = [
    "application_name",
    "fallback_application_name",
    "client_encoding",
    "connect_timeout",
    "tcp_user_timeout",
    "keepalives",
    "keepalives_idle",
    "keepalives_interval",
    "keepalives_count",
    "keepalives_retries",
    "target_session_attrs",
    "load_balance_hosts",
    "sslcompression",
    "krbsrvname",
    "gsslib",
    "gssdelegation",
];

/// What libpq's variables give for [`Config::defaults`](crate::Config::defaults).
pub fn defaults_from_environment() -> Result<BTreeMap<String, String>, Error> {
    let read = |(variable, name): (&str, &str)| match env::var(variable) {
        Ok(value) => Some(Ok((name.to_owned(), value))),
        Err(VarError::NotPresent) => None,
        Err(_) => Some(Err(Error::Refused(format!("{variable} is not UTF-8")))),
    };
    VARIABLES.into_iter().filter_map(read).collect()
}

/// One of those that a URL names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Server {
    /// What its certificate must name.
    pub name: String,
    /// What is dialled: `hostaddr`, or else the name.
    pub host: String,
    pub port: u16,
}

impl Server {
    pub(crate) fn is_loopback(&self) -> bool {
        self.host == "localhost" || self.host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
    }
}

/// Those that have yet to be taken.
pub(crate) struct Parameters(BTreeMap<String, String>);

impl Parameters {
    pub(crate) fn parse(text: &str, defaults: &BTreeMap<String, String>) -> Result<Self, Error> {
        let text = text.trim();
        let url = text.strip_prefix("postgres://").or_else(|| text.strip_prefix("postgresql://"));
        let pairs = url.map_or_else(|| keyword_pairs(text), url_pairs);
        let malformed = || Error::Refused(format!("the URL is malformed; {URL_ADVICE}"));
        Ok(Self(defaults.clone().into_iter().chain(pairs.ok_or_else(malformed)?).collect()))
    }

    /// An empty value stands for none.
    pub(crate) fn take(&mut self, name: &str) -> Option<String> {
        self.take_even_if_empty(name).filter(|value| !value.is_empty())
    }

    pub(crate) fn take_even_if_empty(&mut self, name: &str) -> Option<String> {
        self.0.remove(name)
    }

    /// What its value means, among `choices`.
    pub(crate) fn choose<T: Copy>(
        &mut self,
        name: &str,
        choices: &[(&str, T)],
    ) -> Result<Option<T>, Error> {
        let Some(value) = self.take(name) else { return Ok(None) };
        let chosen = choices.iter().find(|(word, _)| word.eq_ignore_ascii_case(&value));
        chosen.map(|(_, meaning)| Some(*meaning)).ok_or_else(|| {
            let words: Vec<_> = choices.iter().map(|(word, _)| *word).collect();
            Error::Refused(format!("{name} must be one of: {}", words.join(", ")))
        })
    }

    pub(crate) fn take_servers(&mut self) -> Result<Vec<Server>, Error> {
        let [names, hosts, ports] = ["host", "hostaddr", "port"].map(|name| -> Vec<String> {
            self.take(name).iter().flat_map(|list| list.split(',')).map(String::from).collect()
        });
        let count = names.len().max(hosts.len());
        let server = |index: usize| {
            let at = |list: &[String]| list.get(index).filter(|item| !item.is_empty()).cloned();
            let host = at(&hosts).or(at(&names)).filter(|host| !host.starts_with(['/', '@']))?;
            let port = match ports.get(index).or(ports.first()).filter(|port| !port.is_empty()) {
                Some(port) => port.parse().ok()?,
                None => PORT_DEFAULT,
            };
            Some(Server { name: at(&names).unwrap_or(host.clone()), host, port })
        };
        let servers: Option<Vec<_>> = (0..count).map(server).collect();
        servers.filter(|_| count > 0 && [0, 1, count].contains(&ports.len())).ok_or_else(|| {
            Error::Refused(format!("the URL must name TCP hosts, and their ports; {URL_ADVICE}"))
        })
    }

    /// Fails if one is left that could matter.
    pub(crate) fn finish(mut self) -> Result<(), Error> {
        self.choose("gssencmode", &[("disable", ()), ("prefer", ())])?;
        self.0.retain(|name, value| !value.is_empty() && !WITHOUT_EFFECT.contains(&name.as_str()));
        let Some(name) = self.0.into_keys().next() else { return Ok(()) };
        let variable = VARIABLES.iter().find(|(_, parameter)| *parameter == name);
        let also = variable.map(|(variable, _)| format!(", and unset {variable}"));
        Err(Error::Refused(format!(
            "the parameter {name:?} is not supported; take it out of the URL{}",
            also.unwrap_or_default()
        )))
    }
}

/// Takes what follows the scheme.
fn url_pairs(url: &str) -> Option<Vec<(String, String)>> {
    let decode = |text: &str| Some(percent_decode_str(text).decode_utf8().ok()?.into_owned());
    // Passwords are often pasted in with a `/` or a `?`, and queries with an `@`.
    let is_in_query = |text: &str| text.split_once('/').is_some_and(|(_, path)| path.contains('?'));
    let login = url.split_once('@').filter(|(before, _)| !is_in_query(before));
    let (login, rest) = login.unwrap_or(("", url));
    let (user, password) = login.split_once(':').unwrap_or((login, ""));
    let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
    let (servers, database) = rest.split_once('/').unwrap_or((rest, ""));
    let (mut hosts, mut ports) = (Vec::new(), Vec::new());
    for server in servers.split(',') {
        let (host, port) = match server.strip_prefix('[') {
            Some(bracketed) => bracketed.split_once(']')?,
            None => server.split_at(server.find(':').unwrap_or(server.len())),
        };
        hosts.push(host);
        ports.push(if port.is_empty() { port } else { port.strip_prefix(':')? });
    }
    let (hosts, ports) = (hosts.join(","), ports.join(","));
    let mut pairs = vec![("user", user), ("password", password), ("dbname", database)];
    pairs.extend([("host", hosts.as_str()), ("port", ports.as_str())]);
    pairs.retain(|(_, value)| !value.is_empty());
    for pair in query.split('&').filter(|pair| !pair.is_empty()) {
        pairs.push(match pair.split_once('=')? {
            // As JDBC spells it.
            ("ssl", "true") if !query.contains("sslmode=") => ("sslmode", "require"),
            ("ssl", "true") => continue,
            pair => pair,
        });
    }
    pairs.into_iter().map(|(name, value)| decode(name).zip(decode(value))).collect()
}

fn keyword_pairs(mut text: &str) -> Option<Vec<(String, String)>> {
    let mut pairs = Vec::new();
    while !text.is_empty() {
        let (name, rest) = text.split_once('=')?;
        let (name, rest) = (name.trim_end(), rest.trim_start());
        if !name.chars().all(|letter| letter.is_ascii_alphanumeric() || letter == '_') {
            return None;
        }
        let quoted = rest.strip_prefix('\'');
        let (mut letters, mut value) = (quoted.unwrap_or(rest).chars(), String::new());
        loop {
            match (letters.next(), quoted.is_some()) {
                (None, true) => return None,
                (None, false) | (Some('\''), true) => break,
                (Some(letter), false) if letter.is_whitespace() => break,
                (Some('\\'), _) => value.push(letters.next()?),
                (Some(letter), _) => value.push(letter),
            }
        }
        pairs.push((name.to_owned(), value));
        text = letters.as_str().trim_start();
    }
    Some(pairs)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Parameters {
        Parameters::parse(text, &[("password".to_owned(), "default".to_owned())].into()).unwrap()
    }

    #[test]
    fn servers_are_named_in_any_of_libpqs_ways() {
        for (text, expected) in [
            ("postgres://u@a,b:6,[::1]:7/d", "a a 5432, b b 6, ::1 ::1 7"),
            ("postgresql://a/d?port=6", "a a 6"),
            ("postgres:///d?host=a,b&port=6,7", "a a 6, b b 7"),
            ("postgres://a/d?user=u@server&hostaddr=10.0.0.1\r\n", "a 10.0.0.1 5432"),
            ("host = a,b  port='6'", "a a 6, b b 6"),
        ] {
            let servers = parse(text).take_servers().unwrap().into_iter();
            let shown = servers.map(|Server { name, host, port }| format!("{name} {host} {port}"));
            assert_eq!(Vec::from_iter(shown).join(", "), expected);
        }
        for text in ["postgres:///d", "host=/run", "postgres://a:x/d", "host=a,b,c port=1,2"] {
            assert!(parse(text).take_servers().is_err(), "{text}");
        }
    }

    #[test]
    fn a_password_is_read_whole_and_comes_before_the_default() {
        for (text, expected) in [
            ("postgres://u@a/d", "default"),
            ("postgres://u:p%40+:/w@a/d?sslmode=require", "p@+:/w"),
            ("postgres://u:p?w@a", "p?w"),
            ("postgres://u:old@a/d?password=p%26w", "p&w"),
            (r"password='p \'w sslmode=x' host=a", "p 'w sslmode=x"),
        ] {
            assert_eq!(parse(text).take("password").unwrap(), expected);
        }
    }

    #[test]
    fn a_parameter_that_would_not_be_obeyed_is_refused_by_name() {
        let finish = |text| Parameters::parse(text, &BTreeMap::new())?.finish();
        finish("target_session_attrs=primary keepalives_count=3 gssencmode=disable").unwrap();
        for text in ["sslcrl=secret", "require_auth=secret", "gssencmode=require", "sslmdoe=secret"]
        {
            let refusal = finish(text).unwrap_err().to_string();
            assert!(refusal.contains(&text[..6]) && !refusal.contains("secret"), "{refusal}");
        }
        assert!(!finish("mysql://u:secret@a/d?x=1").unwrap_err().to_string().contains("secret"));
    }
}
