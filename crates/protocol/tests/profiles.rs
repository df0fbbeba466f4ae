//! A network refuses parameters that give up the margin, unless it owns up to them.

use protocol::{Profile, ProfileError};

#[test]
fn the_built_in_profiles_are_secure_and_keep_files_for_two_years() {
    for profile in Profile::NAMES.map(|name| Profile::named(name).unwrap()) {
        assert_eq!((profile.check(), profile.insecure), (Ok(()), false));
        assert_eq!((profile.window() * profile.term_windows).as_secs() / 86_400, 730);
    }
}

#[test]
fn a_quicker_seal_or_a_longer_deadline_must_be_marked_insecure() {
    let rig = Profile::rig();
    let seal = |bytes, rounds| seal::Params::new(bytes, rounds).unwrap();
    let weakened = [
        Profile { seal: seal(rig.segment_bytes(), rig.seal.rounds() - 1), ..rig.clone() },
        Profile { seal: seal(rig.segment_bytes() / 2, rig.seal.rounds() * 2), ..rig.clone() },
        Profile { deadline_ms: rig.deadline_ms + 1, ..rig.clone() },
    ];
    for profile in weakened {
        assert_eq!(profile.check(), Err(ProfileError::SealTooQuick));
        assert_eq!(Profile { insecure: true, ..profile }.check(), Ok(()));
    }
    assert_eq!(
        Profile { window_slots: 12, ..rig }.check(),
        Err(ProfileError::OutOfRange("window_slots"))
    );
}

#[test]
fn production_may_have_other_segment_sizes_with_the_rounds_that_were_attacked() {
    let check = |mib: usize, rounds| {
        let seal = seal::Params::new(mib << 20, rounds).unwrap();
        Profile { seal, ..Profile::production() }.check()
    };
    for (mib, rounds) in [(8, 48), (16, 26), (32, 16)] {
        assert_eq!(check(mib, rounds), Ok(()));
        assert_eq!(check(mib, rounds - 1), Err(ProfileError::SealTooQuick));
    }
}

#[test]
fn a_senseless_number_is_named_even_on_an_insecure_network() {
    let profile = Profile { slot_ms: 0, insecure: true, ..Profile::rig() };
    assert_eq!(profile.check(), Err(ProfileError::OutOfRange("slot_ms")));
    let profile = Profile { max_pads: 0, insecure: true, ..Profile::rig() };
    assert_eq!(profile.check(), Err(ProfileError::OutOfRange("max_pads")));
}
