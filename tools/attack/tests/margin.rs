//! As much of the margin as can be checked in seconds, and without a stopwatch.

use attack::{Game, Graph, backwards, cuts, holds_at_the_record};
use protocol::Profile;
use seal::Params;

#[test]
fn the_profiles_called_secure_outlast_four_deadlines_at_the_record_speed() {
    for profile in Profile::attacked() {
        assert!(holds_at_the_record(&profile), "{:?}", profile.seal);
    }
}

#[test]
fn rounds_that_pass_only_on_a_slow_clock_are_refused() {
    let rig = Profile::rig();
    let seal = Params::new(rig.segment_bytes(), 20).unwrap();
    assert!(!holds_at_the_record(&Profile { seal, ..rig }));
}

#[test]
fn quick_attacks_on_the_real_graph_need_as_many_steps_as_is_claimed() {
    let graph = Graph::of(&Params::RIG);
    let holes = (0..8).map(|row| backwards::window(&graph, graph.steps() - 500 * row, 256));
    let wide = cuts::wide(&graph).into_iter().take(graph.width() - 1).collect();
    for kept in holes.chain([wide]) {
        let depth = Game::play(&graph, &kept).depth(graph.width());
        assert!(u64::from(depth) >= Params::RIG.attack_steps(), "{depth}");
    }
}

/// The rows of the cheapest cut known in 8 MiB, which the search does not find by itself.
/// `journal/seal-review.md` says how it was found.
const BEST_CUT: &str = "
    884 902 908 936 976 977 983 1002 1005 1006 1009 1014 1052 1056 1060 1074 1108 1120 1122 1132
    1149 1150 1162 1167 1175 1176 1184 1187 1191 1196 1197 1199 1206 1212 1213 1216 1222 1226 1232
    1236 1240 1241 1247 1253 1254 1260 1261 1263 1265 1270 1272 1274 1275 1278 1280 1284 1296 1298
    1299 1302 1310 1316 1320 1323 1324 1326 1327 1330 1332 1336 1344 1345 1349 1350 1355 1364 1368
    1369 1371 1373 1375 1377 1378 1384 1387 1397 1398 1403 1404 1406 1417 1418 1419 1422 1426 1427
    1428 1429 1437 1438 1439 1441 1443 1445 1446 1448 1452 1455 1456 1459 1460 1466 1467 1468 1469
    1473 1475 1478 1485 1491 1496 1500 1503 1504 1508 1511 1512 1513 1518 1520 1522 1524 1528 1530
    1537 1539 1542 1546 1548 1555 1556 1558 1560 1561 1567 1568 1570 1571 1572 1576 1577 1578 1579
    1584 1585 1587 1589 1590 1591 1592 1593 1594 1595 1597 1599 1600 1601 1602 1603 1604 1606 1607
    1608 1609 1610 1611 1612 1613 1615 1616 1618 1619 1620 1621 1625 1626 1628 1629 1630 1631 1633
    1635 1641 1643 1644 1646 1647 1648 1651 1653 1656 1659 1660 1661 1664 1669 1675 1683 1685 1692
    1694 1695 1698 1703 1713 1715 1719 1721 1732 1744 1746 1748 1752 1758 1761 1779 1781 1783 1785
    1791 1796 1797 1813 1820 1822 1824 1826 1833 1840 1853 1855 1860 1867 1878 1914 1963 2060 2063
    2164";

#[test]
fn the_best_cut_known_leaves_as_many_steps_as_is_claimed() {
    let (graph, claimed) = (Graph::of(&Params::PRODUCTION), Params::PRODUCTION.attack_steps());
    let rows = || BEST_CUT.split_whitespace().map(|row| row.parse::<usize>().unwrap());
    let periods = graph.width()..graph.nodes();
    let cuts = periods.step_by(graph.period()).flat_map(|first| rows().map(move |row| first + row));
    let kept: Vec<_> = cuts.take(graph.width() - 1).collect();
    let depth = Game::play(&graph, &kept).depth(graph.width());
    assert!(u64::from(depth) >= claimed, "{depth}");
    let rounds_skipped = (graph.steps() - depth as usize) as f64 / graph.width() as f64;
    assert!(rounds_skipped > 3.4, "the cut no longer fits the graph: {rounds_skipped}");
}
