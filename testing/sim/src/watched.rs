//! Tells whether a value may have changed, so that the same state is not checked twice.

use std::ops::{Deref, DerefMut};

pub(crate) struct Watched<T> {
    value: T,
    is_touched: bool,
}

impl<T> Watched<T> {
    pub fn new(value: T) -> Self {
        Self { value, is_touched: true }
    }

    /// The value, if it is new or has been borrowed mutably since the last call.
    pub fn take_if_touched(&mut self) -> Option<&T> {
        std::mem::take(&mut self.is_touched).then_some(&self.value)
    }
}

impl<T> Deref for Watched<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for Watched<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.is_touched = true;
        &mut self.value
    }
}
