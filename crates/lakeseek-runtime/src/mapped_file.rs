//! Keeps a file readable without a descriptor, also after it is unlinked.
//!
//! Only the kernel touches the mapping. So a truncated file or a disk error fails a read instead of
//! raising `SIGBUS`, and no Rust reference points to memory that another process can change.

use std::ffi::c_void;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

/// A fault also maps cached neighbours of its page, within one page table.
const PAGE_TABLE_SPAN_BYTES: usize = 2 << 20;

pub struct MappedFile {
    address: usize,
    size_bytes: usize,
    page_bytes: usize,
}

impl MappedFile {
    /// Maps the first `size_bytes` of `file`, with the kernel's readahead off.
    pub fn new(file: &File, size_bytes: usize) -> io::Result<Self> {
        let (hint, descriptor) = (std::ptr::null_mut(), file.as_raw_fd());
        // SAFETY: The kernel chooses an unused address.
        let address = unsafe {
            libc::mmap(
                hint,
                size_bytes,
                libc::PROT_READ,
                libc::MAP_SHARED,
                descriptor,
                0,
            )
        };
        if address == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let mapping = Self {
            address: address.expose_provenance(),
            size_bytes,
            // SAFETY: The call has no precondition.
            page_bytes: unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize,
        };
        mapping.advise_range(0..size_bytes, libc::MADV_RANDOM);
        mapping.advise_range(0..size_bytes, libc::MADV_DONTDUMP);
        // A seccomp filter may forbid the system call.
        mapping.read_exact_at(&mut [0], 0)?;
        Ok(mapping)
    }

    /// Fails with `UnexpectedEof` if the file lacks a page of the range, or that cannot be read.
    pub fn read_exact_at(&self, buffer: &mut [u8], offset: usize) -> io::Result<()> {
        let range = offset..offset.saturating_add(buffer.len());
        if range.end > self.size_bytes {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let [source, target] =
            [self.get_pointer(offset), buffer.as_mut_ptr().cast()].map(|iov_base| libc::iovec {
                iov_base,
                iov_len: range.len(),
            });
        // SAFETY: `target` is `buffer`, and the kernel checks `source`.
        let length = unsafe { libc::process_vm_readv(libc::getpid(), &target, 1, &source, 1, 0) };
        let error = io::Error::last_os_error();
        // The pages stay cached, but leave the resident size of the process.
        let start = range.start.saturating_sub(PAGE_TABLE_SPAN_BYTES);
        self.advise_range(
            start..range.end + PAGE_TABLE_SPAN_BYTES,
            libc::MADV_DONTNEED,
        );
        match usize::try_from(length) {
            Ok(length) if length == range.len() => Ok(()),
            Err(_) if error.raw_os_error() != Some(libc::EFAULT) => Err(error),
            _ => Err(io::ErrorKind::UnexpectedEof.into()),
        }
    }

    /// Returns whether a read of `range` needs no disk.
    pub fn is_cached(&self, range: Range<usize>) -> bool {
        let (pointer, length) = self.locate_pages(range);
        let mut states = vec![0_u8; length.div_ceil(self.page_bytes)];
        // SAFETY: `states` has a byte for each page.
        let status = unsafe { libc::mincore(pointer, length, states.as_mut_ptr()) };
        status == 0 && states.iter().all(|state| state & 1 == 1)
    }

    /// Starts reading `range` into the page cache.
    pub fn prefetch_range(&self, range: Range<usize>) {
        self.advise_range(range, libc::MADV_WILLNEED);
    }

    fn advise_range(&self, range: Range<usize>, advice: i32) {
        let (pointer, length) = self.locate_pages(range);
        // SAFETY: The pages belong to this mapping, whose content no reference depends on.
        unsafe { libc::madvise(pointer, length, advice) };
    }

    /// Returns the part of `range` that is mapped, from the start of its first page.
    fn locate_pages(&self, range: Range<usize>) -> (*mut c_void, usize) {
        let end = range.end.min(self.size_bytes);
        let start = range.start.min(end) / self.page_bytes * self.page_bytes;
        (self.get_pointer(start), end - start)
    }

    fn get_pointer(&self, offset: usize) -> *mut c_void {
        std::ptr::with_exposed_provenance_mut(self.address + offset)
    }
}

impl Drop for MappedFile {
    fn drop(&mut self) {
        // SAFETY: This is the mapping of `new`, and no reference points into it.
        unsafe { libc::munmap(self.get_pointer(0), self.size_bytes) };
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn an_unlinked_file_is_readable_and_a_truncated_one_fails() {
        let content = Vec::from_iter((0..300_001).map(|offset| (offset % 251) as u8));
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&content).unwrap();
        let mapping = MappedFile::new(&file, content.len()).unwrap();
        let read_range = |range: Range<usize>| {
            let mut buffer = vec![0; range.len()];
            let result = mapping.read_exact_at(&mut buffer, range.start);
            result.map(|()| buffer).map_err(|error| error.kind())
        };
        for range in [0..1, 7..7, 4_000..70_000, 299_990..300_001] {
            assert_eq!(read_range(range.clone()).unwrap(), content[range.clone()]);
            assert!(mapping.is_cached(range));
        }
        assert_eq!(
            read_range(300_000..300_002),
            Err(io::ErrorKind::UnexpectedEof)
        );

        file.set_len(65_536).unwrap();
        drop(file);
        assert_eq!(read_range(0..65_536).unwrap(), content[..65_536]);
        for range in [65_000..66_000, 200_000..200_001] {
            assert_eq!(read_range(range), Err(io::ErrorKind::UnexpectedEof));
        }
    }
}
