//! The locations that a server's operator lets it read and write.

use std::io;
use std::path::{Component, Path, PathBuf};

use embank_wire::{Cause, FileFault, Namespace};

use super::{Location, Url, check_name};
use crate::{Error, Result};

/// The folders and S3 prefixes under which a server may use files. With none, it uses no files at all.
#[derive(Clone, Debug, Default)]
pub struct CheckpointRoots(Vec<Url>, Option<Vec<Namespace>>);

impl CheckpointRoots {
    /// Allows all that lies under these URLs.
    pub fn new(urls: &[String]) -> Result<Self> {
        let roots = urls.iter().map(|url| match Url::parse(url)? {
            Url::Folder(path) if resolve(&path).is_none() => {
                Err(Error::Invalid(format!("cannot resolve {url}")))
            }
            root => Ok(root),
        });
        roots.collect::<Result<_>>().map(|roots| Self(roots, None))
    }

    /// Allows only the folders of these `namespaces`, if any are given: `ROOT/exp/1234` for `exp/1234`.
    pub(crate) fn within(&self, namespaces: Option<Vec<Namespace>>) -> Self {
        Self(self.0.clone(), namespaces)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Opens `url`, provided that it and each of the `files` in it lie under a root, wherever links lead.
    pub(crate) fn open<'a>(&self, url: &str, files: impl IntoIterator<Item = &'a str>) -> Result<Location> {
        let parsed = Url::parse(url)?;
        self.check(&parsed)?;
        for name in files {
            check_name(name)?;
            if let Url::Folder(folder) = &parsed {
                self.check(&Url::Folder(folder.join(name)))?;
            }
        }
        Location::open_within(url, Some(self.clone()))
    }

    /// Where `path` leads now, if that is under a root. Use the result without following any link.
    pub(super) fn resolve(&self, path: &Path) -> io::Result<PathBuf> {
        let is_allowed = |path: &PathBuf| {
            let below = |root| path.strip_prefix(resolve(root)?).ok();
            self.0
                .iter()
                .any(|it| matches!(it, Url::Folder(root) if below(root).is_some_and(|it| self.allows(it))))
        };
        resolve(path)
            .filter(is_allowed)
            .ok_or_else(|| io::Error::other("it is outside the server's --checkpoint-root"))
    }

    fn check(&self, url: &Url) -> Result<()> {
        if self.0.iter().any(|root| below(root, url).is_some_and(|it| self.allows(&it))) {
            return Ok(());
        }
        let roots: Vec<_> = self.0.iter().map(Url::to_string).collect();
        if let Some(namespaces) = &self.1 {
            let folders = roots
                .iter()
                .flat_map(|root| namespaces.iter().map(move |it| Path::new(root).join(it.as_str())));
            let folders = Vec::from_iter(folders.map(|it| it.display().to_string())).join(", ");
            return Err(Error::Denied(format!(
                "this token may not use {url} in that way, but only what is under {folders}"
            )));
        }
        let detail = format!("{url} is outside the server's --checkpoint-root ({})", roots.join(", "));
        Err(Cause::File { path: url.to_string(), fault: FileFault::Inaccessible, detail }.into())
    }

    /// The `path` is below a root, and has no links. So a namespace's folder cannot be a link to another's.
    fn allows(&self, path: &Path) -> bool {
        self.1.as_ref().is_none_or(|namespaces| namespaces.iter().any(|it| path.starts_with(it.as_str())))
    }
}

pub(super) fn contains(root: &Url, url: &Url) -> bool {
    below(root, url).is_some()
}

/// Where `url` leads from `root`, unless that is outside it.
fn below(root: &Url, url: &Url) -> Option<PathBuf> {
    match (root, url) {
        (Url::Folder(root), Url::Folder(path)) => {
            Some(resolve(path)?.strip_prefix(resolve(root)?).ok()?.into())
        }
        (Url::S3 { bucket: allowed, prefix: root }, Url::S3 { bucket, prefix }) if bucket == allowed => {
            Some(Path::new(prefix).strip_prefix(root).ok()?.into())
        }
        _ => None,
    }
}

/// Where `path` leads, with every link followed, although its last parts may not exist yet.
fn resolve(path: &Path) -> Option<PathBuf> {
    let existing = path.ancestors().find(|part| part.symlink_metadata().is_ok())?;
    let rest = path.strip_prefix(existing).ok()?;
    let is_plain = rest.components().all(|part| matches!(part, Component::Normal(_)));
    is_plain.then_some(existing.canonicalize().ok()?.join(rest))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn no_url_or_file_name_leads_out_of_a_folder() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| format!("{}/{path}", top.path().display());
        std::fs::create_dir_all(at("allowed/run")).unwrap();
        symlink(top.path(), at("allowed/up")).unwrap();
        symlink(at("elsewhere"), at("allowed/run/dangling")).unwrap();
        let roots = CheckpointRoots::new(&[at("allowed")]).unwrap();

        for url in [at("allowed"), at("allowed/new/deep"), format!("file://{}", at("allowed/up/allowed"))] {
            assert!(roots.open(&url, ["rows/a"]).is_ok(), "{url}");
        }
        for url in
            ["", "allowed-too", "allowed/..", "allowed/new/../..", "allowed/up", "allowed/run/dangling/x"]
        {
            assert!(roots.open(&at(url), []).is_err(), "{url}");
        }
        for name in ["../secret", "/etc/passwd", "up/secret", "run/dangling", "run/../../secret", ""] {
            assert!(roots.open(&at("allowed"), [name]).is_err(), "{name}");
        }
        assert!(CheckpointRoots::default().open(&at("allowed"), []).is_err());
    }

    #[test]
    fn a_link_that_comes_after_the_check_leads_nowhere() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| format!("{}/{path}", top.path().display());
        std::fs::create_dir(at("elsewhere")).unwrap();
        for name in ["elsewhere/secret", "elsewhere/1-a-begun"] {
            std::fs::write(at(name), "secret").unwrap();
        }
        let roots = CheckpointRoots::new(&[at("allowed")]).unwrap();
        let location = roots.open(&at("allowed"), ["rows/1-a-begun", "rows/1-a-new", "rows/secret"]).unwrap();
        let caller = Location::open(&at("allowed")).unwrap();
        let _invitation = caller.invite("rows/1-a-").unwrap();
        let begun = location.create("rows/1-a-begun").unwrap();

        std::fs::rename(at("allowed/rows"), at("allowed/moved")).unwrap();
        symlink(at("elsewhere"), at("allowed/rows")).unwrap();
        assert!(location.create("rows/1-a-new").is_err());
        assert!(location.backend.create("rows/1-a-new", 0).is_err(), "even with no invitation to stop it");
        assert!(location.size("rows/secret").is_err() && location.read("rows/secret", 0..6).is_err());
        drop(begun);
        assert_eq!(std::fs::read_dir(at("elsewhere")).unwrap().count(), 2);

        // A link that stays under the root is still followed.
        symlink("moved", at("allowed/inner")).unwrap();
        let _invitation = caller.invite("inner/1-a-").unwrap();
        location.create("inner/1-a-new").unwrap().finish().unwrap();
        assert_eq!(location.size("inner/1-a-new").unwrap(), 0);
        assert!(!location.exists("inner/absent").unwrap() && !location.exists("absent/absent").unwrap());
    }

    #[test]
    fn a_team_is_kept_to_the_folders_of_its_namespaces() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| format!("{}/{path}", top.path().display());
        ["exp", "prod"].iter().for_each(|it| std::fs::create_dir(at(it)).unwrap());
        ["exp/link", "linked"].iter().for_each(|it| symlink(at("prod"), at(it)).unwrap());
        let roots = CheckpointRoots::new(&[at(""), "s3://models/ads".into()]).unwrap();
        let roots = roots.within(Some(["exp", "linked"].map(|it| it.parse().unwrap()).into()));
        let allows = |url: &str| Url::parse(url).and_then(|url| roots.check(&url)).is_ok();

        assert!([&at("exp"), &at("exp/1/run"), "s3://models/ads/exp/1"].into_iter().all(allows));
        for path in ["", "prod", "exp2", "exp/../prod", "exp/link", "linked"] {
            assert!(!allows(&at(path)) && roots.resolve(Path::new(&at(path))).is_err(), "{path}");
        }
        assert!(!["s3://models/ads", "s3://models/ads/exp2", "s3://models/exp"].into_iter().any(allows));
        assert!(roots.open(&at("exp"), ["link/rows"]).is_err());
    }

    #[test]
    fn only_invited_files_are_made() {
        let top = tempfile::tempdir().unwrap();
        let url = top.path().to_str().unwrap();
        let caller = Location::open(url).unwrap();
        let invitation = caller.invite("rows/1-a-").unwrap();
        let location = CheckpointRoots::new(&[url.into()]).unwrap().open(url, []).unwrap();
        for name in
            ["rows/1-b-0.rows", "rows/1-a-0/0.rows", "checkpoint-000001.json/rows/1-a-0.rows", "0.rows"]
        {
            assert!(location.create(name).is_err(), "{name}");
        }
        location.create("rows/1-a-0.rows").unwrap().finish().unwrap();
        drop(invitation);
        assert_eq!(std::fs::read_dir(url).unwrap().count(), 1);
    }

    #[test]
    fn no_url_leads_out_of_an_s3_prefix() {
        let roots = CheckpointRoots::new(&["s3://models/ads/".into(), "s3://scratch".into()]).unwrap();
        let allows = |url| Url::parse(url).and_then(|url| roots.check(&url)).is_ok();
        assert!(["s3://models/ads", "s3://models/ads/run-1/", "s3://scratch/any"].into_iter().all(allows));
        let outside =
            ["s3://models", "s3://models/ads-2", "s3://models/ads/../x", "s3://other/ads", "/models/ads"];
        assert!(!outside.into_iter().chain(["s3://key:secret@models/ads", "http://models/ads"]).any(allows));
    }
}
