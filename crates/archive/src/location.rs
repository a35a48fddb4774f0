//! Which folder or bucket a URL stands for.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, RetryConfig};
use url::Url;

use crate::error::Error;

/// Callers try again themselves, and say that they are failing.
const RETRIES_MAX: usize = 3;
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);

/// Whether `name` is meant for an archive, and not for a file.
pub fn is_archive_url(name: &str) -> bool {
    name.contains("://")
}

pub(crate) fn is_folder(url: &str) -> bool {
    Url::parse(url).is_ok_and(|url| url.scheme() == "file")
}

/// It touches the disk, so it may block.
pub(crate) fn connect(text: &str, creates: bool) -> Result<Arc<dyn ObjectStore>, Error> {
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
            if creates {
                let made = DirBuilder::new().recursive(true).mode(0o700).create(&folder);
                made.map_err(|error| Error::Refused(format!("cannot make {text}: {error}")))?;
            }
            // The library's own error leaves the cause out.
            std::fs::metadata(&folder)
                .map_err(|error| Error::Unavailable(format!("{}: {error}", folder.display())))?;
            let store = LocalFileSystem::new_with_prefix(folder)?;
            Ok(Arc::new(store.with_fsync(true).with_automatic_cleanup(true)))
        }
        ("s3", Some(bucket)) => {
            let prefix = Path::from_url_path(url.path()).map_err(|_| malformed())?;
            Ok(Arc::new(PrefixStore::new(s3(bucket)?.build()?, prefix)))
        }
        _ => Err(malformed()),
    }
}

fn s3(bucket: &str) -> Result<AmazonS3Builder, Error> {
    let builder = AmazonS3Builder::from_env();
    let credentials = [
        AmazonS3ConfigKey::AccessKeyId,
        AmazonS3ConfigKey::MetadataEndpoint,
        AmazonS3ConfigKey::WebIdentityTokenFile,
        AmazonS3ConfigKey::ContainerCredentialsFullUri,
        AmazonS3ConfigKey::ContainerCredentialsRelativeUri,
    ];
    // With none, the library would ask an address that nobody has named.
    if credentials.iter().all(|key| builder.get_config_value(key).is_none()) {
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
