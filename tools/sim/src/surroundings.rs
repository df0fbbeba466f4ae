//! What every simulated party is given for one step.

use crate::Millis;
use crate::chain::Chain;
use crate::luck::Luck;
use crate::plan::Plan;

pub(crate) struct Surroundings<'a> {
    pub(crate) now: Millis,
    pub(crate) plan: &'a Plan,
    pub(crate) chain: &'a mut Chain,
    pub(crate) luck: &'a mut Luck,
}
