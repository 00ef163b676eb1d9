//! A listing has a file or the one that replaces it, however the two race.

use std::fs;
use std::sync::Barrier;
use std::time::Duration;

use embank_checkpoint::Location;

#[test]
fn a_listing_has_the_old_pin_or_the_new_one() {
    let folder = tempfile::tempdir().unwrap();
    let pin = |turn: u64| folder.path().join(format!("pin-{turn}-1"));
    // So many names take several system calls.
    (0..2000).for_each(|it| fs::write(folder.path().join(format!("version-{it:08}.json")), "").unwrap());
    fs::write(pin(0), "").unwrap();
    let (location, start) = (Location::open(folder.path().to_str().unwrap()).unwrap(), Barrier::new(2));
    for turn in 0..100 {
        let names = std::thread::scope(|scope| {
            scope.spawn(|| {
                start.wait();
                std::thread::sleep(Duration::from_micros(turn * 20));
                fs::write(pin(turn + 1), "").unwrap();
                fs::remove_file(pin(turn)).unwrap();
            });
            start.wait();
            Vec::from_iter(location.list("").unwrap().into_iter().map(|it| it.name))
        });
        assert!(names.iter().any(|it| it.starts_with("pin-")), "turn {turn}");
    }
}
