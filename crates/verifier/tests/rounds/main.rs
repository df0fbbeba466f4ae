//! The rules of rounds, on virtual time.

mod abstention;
mod beacons;
mod full_link;
mod pacing;
mod reach;
mod short_outages;
mod world;

use protocol::RoundId;
use verifier::rounds::Judgement;

use world::World;

impl World {
    fn judgement(&self, seat: usize, round: RoundId) -> Judgement {
        self.members[seat].judged[&round].1.clone()
    }

    fn assert_all_yes(&self, seats: impl IntoIterator<Item = usize>, at_least: usize) {
        for seat in seats {
            let judged = &self.members[seat].judged;
            assert!(judged.len() >= at_least, "{seat} judged {}", judged.len());
            assert!(judged.values().all(|(_, it)| *it == Ok(vec![])), "{seat}: {judged:?}");
        }
    }

    fn gaps_between_beacons(&self) -> Vec<u64> {
        let times: Vec<_> = self.beacons.values().collect();
        times.windows(2).map(|pair| pair[1].saturating_sub(*pair[0])).collect()
    }
}
