//! Which folder or bucket a URL stands for.

use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, RetryConfig};
use url::Url;

use crate::error::Error;
use crate::place::Place;
use crate::threads::Threads;

/// Callers try again themselves, and say that they are failing.
const RETRIES_MAX: usize = 3;
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);

/// Whether `name` is meant for an archive, and not for a file.
pub fn is_archive_url(name: &str) -> bool {
    name.contains("://")
}

/// It touches the disk, so it may block.
pub(crate) fn connect(text: &str) -> Result<Place, Error> {
    // It is not repeated, in case it has a password.
    let malformed = || {
        let forms = "file:///a/shared/folder or s3://bucket/prefix";
        Error::Refused(format!("an archive is {forms}, with any keys in AWS_* variables"))
    };
    let url = Url::parse(text).map_err(|_| malformed())?;
    if url.authority().contains('@') || url.query().or(url.fragment()).is_some() {
        return Err(malformed());
    }
    match (url.scheme(), url.host_str()) {
        ("file", None) => {
            let folder = url.to_file_path().map_err(|()| malformed())?;
            // The library's own prefix would follow links now, and never again.
            let store = LocalFileSystem::new().with_fsync(true).with_automatic_cleanup(true);
            let path = Path::from_absolute_path(&folder).map_err(|_| malformed())?;
            let place = Place::of(Arc::new(PrefixStore::new(store, path)));
            Ok(Place { threads: Threads::of(&folder)?, folder: Some(folder), ..place })
        }
        ("s3", Some(bucket)) => {
            let prefix = Path::from_url_path(url.path()).map_err(|_| malformed())?;
            let builder = s3(AmazonS3Builder::from_env(), bucket)?;
            let timeout = AmazonS3ConfigKey::Client(ClientConfigKey::Timeout);
            let untimed = builder.clone().with_config(timeout, "1day").build()?;
            let untimed = Arc::new(PrefixStore::new(untimed, prefix.clone()));
            let singly = builder.clone().with_disable_bulk_delete(true).build()?;
            let singly = Arc::new(PrefixStore::new(singly, prefix.clone()));
            let store = Arc::new(PrefixStore::new(builder.build()?, prefix));
            Ok(Place { untimed, singly, ..Place::of(store) })
        }
        _ => Err(malformed()),
    }
}

pub(crate) fn s3(builder: AmazonS3Builder, bucket: &str) -> Result<AmazonS3Builder, Error> {
    use AmazonS3ConfigKey as Key;
    let credentials: [&[Key]; 5] = [
        &[Key::AccessKeyId, Key::SecretAccessKey],
        &[Key::MetadataEndpoint],
        &[Key::WebIdentityTokenFile, Key::RoleArn],
        &[Key::ContainerCredentialsFullUri, Key::ContainerAuthorizationTokenFile],
        &[Key::ContainerCredentialsRelativeUri],
    ];
    let is_set = |key: &Key| builder.get_config_value(key).is_some();
    // With none that is whole, the library would ask an address that nobody has named.
    if !credentials.iter().any(|keys| keys.iter().all(is_set)) {
        return Err(Error::Refused(
            "there are no credentials for S3; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY for \
             every worker and for `restore`, or AWS_METADATA_ENDPOINT to use the machine's role"
                .to_owned(),
        ));
    }
    check_values(&builder)?;
    // This fails only if it has been done.
    #[allow(deprecated, reason = "there is one provider of cryptography, ring")]
    drop(rustls::crypto::ring::default_provider().install_default());
    let retry = RetryConfig {
        max_retries: RETRIES_MAX,
        retry_timeout: RETRY_TIMEOUT,
        ..RetryConfig::default()
    };
    // A bucket with Object Lock takes no write without a checksum.
    Ok(builder.with_bucket_name(bucket).with_retry(retry).with_checksum_algorithm(Checksum::SHA256))
}

/// The library would fail at the first request, and name no variable.
fn check_values(builder: &AmazonS3Builder) -> Result<(), Error> {
    use AmazonS3ConfigKey as Key;
    for key in [Key::AccessKeyId, Key::SecretAccessKey, Key::Token, Key::Region, Key::Endpoint] {
        if builder.get_config_value(&key).is_some_and(|it| it.contains(char::is_control)) {
            let name = key.as_ref().to_uppercase();
            return Err(Error::Refused(format!("{name} has a line break or the like; remove it")));
        }
    }
    let is_url = |text: &str| Url::parse(text).is_ok_and(|it| it.scheme().starts_with("http"));
    if builder.get_config_value(&Key::Endpoint).is_some_and(|it| !is_url(&it)) {
        return Err(Error::Refused("AWS_ENDPOINT_URL must begin with https:// or http://".into()));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_variable_is_named() {
        let complaint = |key: &str, endpoint: &str| {
            let builder = AmazonS3Builder::new().with_secret_access_key("secret");
            let builder = builder.with_access_key_id(key).with_endpoint(endpoint);
            s3(builder, "bucket").err().map(|error| error.to_string())
        };
        assert_eq!(complaint("key", "http://127.0.0.1:1"), None);
        assert!(complaint("key\n", "http://127.0.0.1:1").unwrap().contains("AWS_ACCESS_KEY_ID"));
        assert!(complaint("key", "localhost:1").unwrap().contains("AWS_ENDPOINT_URL"));
    }

    #[test]
    fn half_of_a_pair_of_credentials_is_refused() {
        use AmazonS3ConfigKey as Key;
        let is_taken = |keys: &[Key]| {
            let set = |builder: AmazonS3Builder, key: &Key| builder.with_config(*key, "set");
            s3(keys.iter().fold(AmazonS3Builder::new(), set), "bucket").is_ok()
        };
        for pair in [
            [Key::WebIdentityTokenFile, Key::RoleArn],
            [Key::ContainerCredentialsFullUri, Key::ContainerAuthorizationTokenFile],
        ] {
            assert_eq!([&pair[..1], &pair[1..], &pair].map(is_taken), [false, false, true]);
        }
    }
}
