//! Sizes in bytes, as people write and read them.

/// Reads `4096`, `512MiB`, `8G` or `1.5 GB`. A bare letter is binary, as in Docker and the JVM.
pub fn parse(text: &str) -> Result<u64, String> {
    let wrong = || format!("{text:?} is not a size; write it like 512MiB or 8GiB");
    let (figure, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let figure: f64 = figure.trim().parse().ok().filter(|figure| *figure >= 0.0).ok_or_else(wrong)?;
    let unit = unit.to_ascii_lowercase();
    let scale =
        match "kmgt".chars().zip(1..).find_map(|(letter, power)| Some((unit.strip_prefix(letter)?, power))) {
            Some(("" | "i" | "ib", power)) => 1024f64.powi(power),
            Some(("b", power)) => 1000f64.powi(power),
            None if matches!(&*unit, "" | "b") => 1.0,
            _ => return Err(wrong()),
        };
    Ok((figure * scale) as u64)
}

/// Writes a size with a binary unit.
pub fn show(bytes: u64) -> String {
    match bytes.checked_ilog(1024).unwrap_or(0).min(4) {
        0 => format!("{bytes} B"),
        power => {
            let unit = ["KiB", "MiB", "GiB", "TiB"][power as usize - 1];
            format!("{:.1} {unit}", bytes as f64 / 1024f64.powi(power as i32))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_read_in_binary_and_decimal_units() {
        let sizes = ["4096", "2k", "512MiB", "8Gi", "1.5 GB"].map(|text| parse(text).unwrap());
        assert_eq!(sizes, [4096, 2048, 512 << 20, 8 << 30, 1_500_000_000]);
        assert!(["", "-1G", "8 gigs", "GiB", "1e9"].iter().all(|text| parse(text).is_err()));
    }

    #[test]
    fn a_size_that_was_shown_can_be_read_back() {
        for size in [0, 1023, 1536, 3 << 30] {
            assert_eq!(parse(&show(size)), Ok(size));
        }
    }
}
