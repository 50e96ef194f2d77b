//! A per-thread cache of freed blocks in front of the global allocator.
//!
//! mimalloc hands out all other free blocks of a page before it reuses a freed one, so most of a
//! lookup's short-lived allocations would miss the CPU cache. This cache returns the most recently
//! freed block of the size class instead. `journal/measurements/serving-cpu.md` has the measurements.
//!
//! Every thread rounds small layouts up to their size class, so a block can be cached by a thread
//! other than the one that allocated it. Only serving threads cache blocks, at most 8 MiB each.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{self, NonNull};

const ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 128 << 10;
/// Makes a stack 17 cache lines long, so that the stacks start in different CPU cache sets.
const MAX_BLOCKS_PER_CLASS: usize = 135;
const MAX_BYTES_PER_CLASS: usize = 256 << 10;
const CLASS_COUNT: usize = SizeClass::from_size(MAX_BLOCK_BYTES).index + 1;

thread_local! {
    /// Owns the pointee, which only this thread accesses.
    static THREAD_CACHE: Cell<Option<NonNull<[FreeBlocks; CLASS_COUNT]>>> = const { Cell::new(None) };
}

/// Multiples of 16 up to 128 bytes, then four classes per power of two, as in mimalloc.
#[derive(Clone, Copy, PartialEq, Eq)]
struct SizeClass {
    index: usize,
    block_bytes: usize,
}

impl SizeClass {
    #[inline]
    fn from_layout(layout: Layout) -> Option<Self> {
        (layout.size() <= MAX_BLOCK_BYTES && layout.align() <= ALIGNMENT)
            .then(|| Self::from_size(layout.size()))
    }

    /// `size` is not zero.
    #[inline]
    const fn from_size(size: usize) -> Self {
        let step_bits = ((size - 1) | 64).ilog2() as usize - 2;
        let step_index = (size - 1) >> step_bits;
        Self {
            index: 4 * (step_bits - 4) + step_index,
            block_bytes: (step_index + 1) << step_bits,
        }
    }

    #[inline]
    fn to_layout(self) -> Layout {
        // SAFETY: `ALIGNMENT` is a power of two, and `block_bytes` is at most `MAX_BLOCK_BYTES`.
        unsafe { Layout::from_size_align_unchecked(self.block_bytes, ALIGNMENT) }
    }
}

/// A stack of one size class. A linked list would have to read and write the blocks themselves.
#[derive(Clone, Copy)]
#[repr(C)]
struct FreeBlocks {
    block_count: usize,
    blocks: [*mut u8; MAX_BLOCKS_PER_CLASS],
}

impl FreeBlocks {
    const EMPTY: Self = Self {
        block_count: 0,
        blocks: [ptr::null_mut(); MAX_BLOCKS_PER_CLASS],
    };

    #[inline]
    fn pop_block(&mut self) -> Option<*mut u8> {
        self.block_count = self.block_count.checked_sub(1)?;
        self.blocks.get(self.block_count).copied()
    }

    /// Returns `None` if the stack is full.
    #[inline]
    fn push_block(&mut self, block: *mut u8, block_bytes: usize) -> Option<()> {
        if (self.block_count + 1) * block_bytes > MAX_BYTES_PER_CLASS {
            return None;
        }
        *self.blocks.get_mut(self.block_count)? = block;
        self.block_count += 1;
        Some(())
    }
}

/// Returns `None` if this thread has no cache. `operation` must not allocate.
#[inline]
fn access_free_blocks<T>(
    class: SizeClass,
    operation: impl FnOnce(&mut FreeBlocks) -> Option<T>,
) -> Option<T> {
    // SAFETY: the cache belongs to this thread, and `operation` does not reenter the allocator.
    let cache = unsafe { THREAD_CACHE.get()?.as_mut() };
    operation(cache.get_mut(class.index)?)
}

/// Makes the calling thread cache freed blocks if the global allocator is a [`CachingAllocator`].
/// The cache is never freed, so call this only on threads that live as long as the process.
pub fn enable_thread_cache() {
    if THREAD_CACHE.get().is_none() {
        let cache = Box::leak(Box::new([FreeBlocks::EMPTY; CLASS_COUNT]));
        THREAD_CACHE.set(Some(cache.into()));
    }
}

/// Wraps the global allocator of a process that serves lookups.
pub struct CachingAllocator<A>(A);

impl<A> CachingAllocator<A> {
    /// # Safety
    ///
    /// The result must be the `#[global_allocator]`, because all instances share the thread caches.
    pub const unsafe fn new(inner: A) -> Self {
        Self(inner)
    }
}

// SAFETY: a layout with a size class always reaches the inner allocator as the layout of that class,
// which is at least as large and as aligned. A cached block is in exactly one stack, of its class.
unsafe impl<A: GlobalAlloc> GlobalAlloc for CachingAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        SizeClass::from_layout(layout)
            .and_then(|class| access_free_blocks(class, FreeBlocks::pop_block))
            // SAFETY: the rounded size is not zero.
            .unwrap_or_else(|| unsafe { self.0.alloc(round_layout(layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let push_block = |class: SizeClass| {
            access_free_blocks(class, |stack| stack.push_block(block, class.block_bytes))
        };
        if SizeClass::from_layout(layout)
            .and_then(push_block)
            .is_none()
        {
            // SAFETY: the inner allocator allocated `block` with the rounded layout.
            unsafe { self.0.dealloc(block, round_layout(layout)) };
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's contract is that of both calls, and `block` has `layout.size()` bytes.
        unsafe {
            if SizeClass::from_layout(layout).is_none() {
                return self.0.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `block` has `layout` and that the new layout is valid.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (
                SizeClass::from_layout(layout),
                SizeClass::from_layout(new_layout),
            ) {
                (None, None) => self.0.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[inline]
fn round_layout(layout: Layout) -> Layout {
    SizeClass::from_layout(layout).map_or(layout, SizeClass::to_layout)
}

#[cfg(test)]
mod tests {
    use std::alloc::System;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[global_allocator]
    // SAFETY: this is the global allocator.
    static ALLOCATOR: CachingAllocator<System> = unsafe { CachingAllocator::new(System) };

    #[test]
    fn each_size_has_the_smallest_class_that_holds_it() {
        let mut expected = SizeClass::from_size(1);
        assert_eq!(expected.index, 0);
        for size in 1..=MAX_BLOCK_BYTES {
            let class = SizeClass::from_size(size);
            if size > expected.block_bytes {
                assert_eq!(class.index, expected.index + 1);
                expected = class;
            }
            assert!(class == expected && class.block_bytes.is_multiple_of(ALIGNMENT));
            assert!((size..size + ALIGNMENT.max(size / 4)).contains(&class.block_bytes));
        }
    }

    #[test]
    fn a_block_of_another_thread_is_reused_for_its_whole_class_and_zeroed() {
        let bytes = std::thread::spawn(|| vec![7_u8; 4_097]).join().unwrap();
        let address = bytes.as_ptr().addr();
        enable_thread_cache();
        drop(bytes);
        let reused = std::hint::black_box(vec![0_u8; 5_120]);
        assert_eq!(reused.as_ptr().addr(), address);
        assert!(reused.iter().all(|&byte| byte == 0));
    }

    proptest! {
        #[test]
        fn live_blocks_keep_their_contents(steps in vec((0..8_u8, 0..300_000_usize, 0..18), 0..100)) {
            enable_thread_cache();
            let mut buffers: [Vec<u8>; 8] = Default::default();
            for (index, length, shift) in steps {
                let buffer = &mut buffers[usize::from(index)];
                prop_assert!(*buffer == vec![index; buffer.len()]);
                buffer.resize(length >> shift, index);
                buffer.shrink_to_fit();
            }
        }
    }
}
