//! A real folder that must stay as it is, since it may be the last copy of its rows.

use std::fs::File;
use std::io::ErrorKind::ReadOnlyFilesystem;
use std::io::{self, IoSlice};
use std::path::PathBuf;

use super::Fs;
use super::real::{list_folder, read_file};

/// A real folder, which needs no right to write. Every change fails.
#[derive(Debug)]
pub struct ReadOnlyFs(pub PathBuf);

impl Fs for ReadOnlyFs {
    fn list(&mut self) -> io::Result<Vec<String>> {
        list_folder(&self.0)
    }

    fn size(&mut self, name: &str) -> io::Result<u64> {
        Ok(self.0.join(name).metadata()?.len())
    }

    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        read_file(&File::open(self.0.join(name))?, name, offset, length)
    }

    fn write_behind(&mut self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn free_bytes(&mut self) -> io::Result<u64> {
        Ok(0)
    }

    fn boot_id(&mut self) -> Option<u64> {
        None
    }

    fn create(&mut self, _: &str) -> io::Result<()> {
        Err(ReadOnlyFilesystem.into())
    }

    fn write(&mut self, _: &str, _: u64, _: &mut [IoSlice<'_>]) -> io::Result<()> {
        Err(ReadOnlyFilesystem.into())
    }

    fn write_if_room(&mut self, _: &str, _: u64, _: &[u8]) -> io::Result<bool> {
        Err(ReadOnlyFilesystem.into())
    }

    fn truncate(&mut self, _: &str, _: u64) -> io::Result<()> {
        Err(ReadOnlyFilesystem.into())
    }

    fn sync(&mut self, _: &str) -> io::Result<()> {
        Err(ReadOnlyFilesystem.into())
    }

    fn rename(&mut self, _: &str, _: &str) -> io::Result<()> {
        Err(ReadOnlyFilesystem.into())
    }

    fn remove(&mut self, _: &str) -> io::Result<()> {
        Err(ReadOnlyFilesystem.into())
    }

    fn sync_names(&mut self) -> io::Result<()> {
        Err(ReadOnlyFilesystem.into())
    }
}
