//! How much each tenant has lately offered, which decides who yields when pads are short.

use std::collections::BTreeMap;
use std::time::Duration;

use super::queue::Tenants;

/// More uploads a second are a flood. A file is two, its piece and its record.
const FLOOD_UPLOADS_PER_S: f64 = 800.0;
/// A tenant is light beside one that offers this many times as much.
const LIGHT_PARTS: f64 = 8.0;

pub(super) struct Shares {
    /// One for each tenant that has ever uploaded, which the gateway's configuration bounds.
    tenants: BTreeMap<String, Demand>,
    window: Duration,
}

#[derive(Default)]
struct Demand {
    /// As of the last upload.
    recent_bytes: f64,
    uploads_per_s: f64,
    flooded_at: Option<Duration>,
    last_upload: Duration,
}

impl Shares {
    pub(super) fn new(window: Duration) -> Self {
        Self { tenants: BTreeMap::new(), window }
    }

    pub(super) fn offered(&mut self, tenant: &str, size_bytes: usize, now: Duration) {
        let demand = self.tenants.entry(tenant.to_owned()).or_default();
        demand.recent_bytes = demand.at(now, self.window) + size_bytes as f64;
        let age_s = now.saturating_sub(demand.last_upload).as_secs_f64();
        demand.uploads_per_s = demand.uploads_per_s * (-age_s).exp() + 1.0;
        if demand.uploads_per_s > FLOOD_UPLOADS_PER_S {
            demand.flooded_at = Some(now);
        }
        demand.last_upload = now;
    }

    /// The [heavy](Self::heavy) tenants that have lately sent a flood of uploads.
    pub(super) fn flooding(&self, now: Duration) -> Tenants {
        let has_flooded = |it: &Demand| it.flooded_at.is_some_and(|at| now < at + self.window / 2);
        if !self.tenants.values().any(has_flooded) {
            return Tenants::new();
        }
        self.heavy(now).into_iter().filter(|tenant| has_flooded(&self.tenants[tenant])).collect()
    }

    /// The tenants that have offered more than the mean of those that were active within a window.
    /// One that is alone has not.
    pub(super) fn heavy(&self, now: Duration) -> Tenants {
        let active = self.active(now);
        let mean_bytes = active.iter().map(|(_, bytes)| bytes).sum::<f64>() / active.len() as f64;
        let heavy = active.into_iter().filter(|(_, bytes)| *bytes > mean_bytes);
        heavy.map(|(tenant, _)| tenant.clone()).collect()
    }

    /// The active tenants that have offered far less than another.
    pub(super) fn light(&self, now: Duration) -> Tenants {
        let active = self.active(now);
        let most_bytes = active.iter().map(|(_, bytes)| *bytes).fold(0.0, f64::max);
        let light = active.into_iter().filter(|(_, bytes)| *bytes < most_bytes / LIGHT_PARTS);
        light.map(|(tenant, _)| tenant.clone()).collect()
    }

    fn active(&self, now: Duration) -> Vec<(&String, f64)> {
        let active = self.tenants.iter().filter(|(_, it)| now < it.last_upload + self.window);
        active.map(|(tenant, it)| (tenant, it.at(now, self.window))).collect()
    }
}

impl Demand {
    /// It decays over a quarter of a window, which is how long nodes may take to free a pad.
    fn at(&self, now: Duration, window: Duration) -> f64 {
        let age = now.saturating_sub(self.last_upload);
        self.recent_bytes * (-age.div_duration_f64(window / 4)).exp()
    }
}
