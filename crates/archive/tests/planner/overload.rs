//! Admission and the planner together, on a network that is offered more than its nodes can seal.

use std::collections::HashMap;

use archive::admission::{Admission, Decision, MAX_WAIT_FOR_REFUSAL, Put};

use super::*;

/// The run of the files that were let in, timed from their headers, and each refused file with its wait.
fn admitted(shape: Shape, mut load: Vec<File>) -> (Run, Vec<(File, Duration)>) {
    let (mut planner, mut admission) = (Planner::new(&shape.profile), Admission::new(1 << 30));
    let (mut files, mut network) =
        (Files::new(shape.profile.segment_bytes()), Network::new(shape, 1));
    let (mut waiting, mut inside, mut refused) = (HashMap::new(), HashMap::new(), Vec::new());
    load.sort_by_key(|file| std::cmp::Reverse(file.arrives));
    while !load.is_empty() || !waiting.is_empty() || !files.are_settled() {
        let arrival = load.last().map_or(Duration::MAX, |file| file.arrives);
        let now = arrival.min(network.next_step()).min(planner.next_poll());
        if network.next_step() <= now
            && let Some(event) = network.step(&mut files)
        {
            planner.handle(event, now);
        }
        if planner.pressure(now).is_short_of_pads {
            admission.note_short_of_pads(now);
        }
        for (ticket, waited, index) in
            std::mem::take(&mut files.answered).into_iter().filter_map(|index| {
                inside.remove(&index).map(|(ticket, waited)| (ticket, waited, index))
            })
        {
            let Progress { file, outcome, .. } = &mut files.all[index];
            let (result, took) = outcome.as_mut().unwrap();
            (file.arrives, *took) = (file.arrives - waited, *took + waited);
            admission.leave(ticket, result.is_ok(), now);
        }
        while let Some(file) = load.pop_if(|file| file.arrives <= now) {
            let (tenant, name_hash, size_bytes) =
                (file.tenant, load.len() as u64, file.size_bytes as u64);
            let put = Put { tenant, limited_key: None, name_hash, size_bytes, is_repeat: false };
            waiting.insert(admission.add_put(put, now), file);
        }
        for (ticket, decision) in admission.poll(now) {
            let file = waiting.remove(&ticket).unwrap();
            let waited = now - file.arrives;
            if let Decision::Refuse(_) = decision {
                refused.push((file, waited));
                continue;
            }
            admission.note_whole(ticket);
            inside.insert(files.all.len(), (ticket, waited));
            files.add(File { arrives: now, ..file }, &mut planner);
        }
        planner.poll(now).into_iter().for_each(|it| network.carry_out(it, &mut files, now));
    }
    (Run { planner, network, files: files.all }, refused)
}

/// Nodes that can seal so many segments a second between them.
fn sealing(per_second: f64, shape: Shape) -> (Shape, f64) {
    let each = shape.nodes as f64 / protocol::REPLICAS as f64 / per_second;
    let bytes_per_s = per_second * shape.profile.segment_bytes() as f64;
    (Shape { seal_interval: Duration::from_secs_f64(each), ..shape }, bytes_per_s)
}

#[test]
fn offered_twice_what_nodes_can_seal_the_excess_is_refused_promptly() {
    let shape = Shape { pads: 16, ..one_machine() };
    let segments_per_second = 12.0 * 16.0 / 3.0 / shape.sealing.as_secs_f64();
    let sealable_bytes = segments_per_second * 120.0 * shape.profile.segment_bytes() as f64;
    let load = steady(LAB, 2.0 * sealable_bytes / 120.0 / 1e5, SMALL_FILES, seconds(120));
    let (run, refused) = admitted(shape, load);
    let goodput = run.saved_bytes() as f64 / sealable_bytes;
    let longest = refused.iter().map(|it| it.1).max().unwrap();
    println!("{goodput:.2} of the limit; {} refused, within {longest:.2?}", refused.len());
    assert!(longest <= MAX_WAIT_FOR_REFUSAL && goodput >= 0.75);
    let first_refusal = refused.iter().map(|(file, waited)| file.arrives + *waited).min().unwrap();
    assert!(refused.iter().all(|it| it.0.arrives <= first_refusal || it.1.is_zero()));
    run.p99(LAB);
    let slowest = *run.times(LAB, Ok(())).last().unwrap();
    assert!(slowest <= seconds(10), "a file waited for more than the next pads");
}

#[test]
fn at_three_times_capacity_the_nodes_stay_busy_and_a_light_tenant_hardly_notices() {
    let shape = Shape { nodes: 16, pads: 48, sealing: seconds(20), ..four_regions() };
    let ((shape, capacity), lasts) = (sealing(3.0, shape), seconds(90));
    let light = [steady(LAB, 5.0, SMALL_FILES, lasts), steady(LAB, 0.3, 1 << 20..4 << 20, lasts)];
    let calm = admitted(shape.clone(), light.concat()).0.p99(LAB);
    for sizes in [300_000..900_000, 1 << 20..4 << 20, 10 << 20..40 << 20] {
        let per_second = 3.0 * capacity / ((sizes.start + sizes.end) / 2) as f64;
        let heavy = steady(OTHER, per_second, sizes, lasts);
        let (run, refused) = admitted(shape.clone(), [light.concat(), heavy].concat());
        // The stock of pads flatters any time that ends before the last seal.
        let sealing_s = (run.network.sealed_by() - START).as_secs_f64();
        let part = run.saved_bytes() as f64 / capacity / sealing_s;
        let longest = refused.iter().map(|it| it.1).max().unwrap();
        println!("{part:.2} of the capacity; {} refused, within {longest:.2?}", refused.len());
        run.p99(OTHER);
        let p99 = run.p99(LAB);
        assert!(refused.iter().all(|it| it.0.tenant == OTHER && it.1 <= seconds(5)));
        assert!(part >= 0.9 && p99 <= calm * 2);
    }
}
