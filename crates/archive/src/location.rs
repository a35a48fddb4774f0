//! Which folder or bucket a URL stands for.

use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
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
            Ok(Place { untimed, ..Place::of(Arc::new(PrefixStore::new(builder.build()?, prefix))) })
        }
        _ => Err(malformed()),
    }
}

fn s3(builder: AmazonS3Builder, bucket: &str) -> Result<AmazonS3Builder, Error> {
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
    // This fails only if it has been done.
    #[allow(deprecated, reason = "there is one provider of cryptography, ring")]
    drop(rustls::crypto::ring::default_provider().install_default());
    let retry = RetryConfig {
        max_retries: RETRIES_MAX,
        retry_timeout: RETRY_TIMEOUT,
        ..RetryConfig::default()
    };
    Ok(builder.with_bucket_name(bucket).with_retry(retry))
}

#[cfg(test)]
mod tests {
    use super::*;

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
