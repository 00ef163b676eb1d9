# A `file://` URL named another folder

## Who found it

A model that tested stores and files as others make them.

## How it showed

`Path("lr=0.01").as_uri()` led to `lr%3D0.01`, so `resume` gave `None` beside a save.

## The cause

The path's escapes were taken literally.

## The fix

They are decoded. If a folder with the literal name exists, as 0.3.0 may have made one, the URL is refused with both names.

## What it cost

Such a folder must be given as a plain path.

## The test

`tests/checkpoints/test_untrusted_stores.py`, its last test.
