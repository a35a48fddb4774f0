use std::fs;
use std::os::unix::fs::symlink;

use leaseflow_store::{ClusterId, GroupStatus};

use super::*;

fn until(holds: impl Fn() -> bool) {
    let deadline = std::time::Instant::now() + Duration::from_secs(90);
    while !holds() {
        assert!(std::time::Instant::now() < deadline, "gave up waiting");
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_node_with_a_bad_sector_mends_itself_once_the_others_serve() -> io::Result<()> {
    mend_a_bad_sector(false)
}

#[test]
fn after_a_reboot_a_bad_sector_is_mended_if_the_others_have_all_that_its_logs_do() -> io::Result<()>
{
    mend_a_bad_sector(true)
}

fn mend_a_bad_sector(has_rebooted: bool) -> io::Result<()> {
    let (scratch, markers) = (tempfile::tempdir()?, tempfile::tempdir_in("/dev/shm")?);
    let listeners = [0, 1, 2].map(|_| leaseflow_net::bind(([127, 0, 0, 1], 0).into()).unwrap());
    let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
    let configs = [0, 1, 2].map(|index| {
        let (directory, address) = (scratch.path().join(index.to_string()), addresses[index]);
        let peers = addresses.iter().map(ToString::to_string).collect();
        let mut config =
            NodeConfig::new(ClusterId(1), index as u16, directory, peers, address, address);
        (config.shape.journal_groups, config.shape.record_groups) = (1, 1);
        config.marker_directory = Some(markers.path().into());
        Node::create(&config).map(|()| config).unwrap()
    });
    let start = |index: usize| {
        let mut folder = Folder::lock(&configs[index]).unwrap();
        folder.unreadable_patience = Duration::ZERO;
        let listener = listeners[index].try_clone().unwrap();
        let listen = Box::new(move || accept(&listener, Transport::default()));
        Node::run(configs[index].clone(), folder, listen).unwrap()
    };
    let nodes = [0, 1, 2].map(start);
    until(|| nodes.iter().all(|node| node.status().is_ready()));
    if has_rebooted {
        let [first, others @ ..] = nodes;
        drop(first);
        let is_led_by_another = |group: &GroupStatus| group.leader.is_some_and(|node| node != 0);
        let has_logged = |node: &Node, place: usize| {
            let group = &node.status().groups[place];
            is_led_by_another(group) && group.applied_index == group.last_index
        };
        until(|| (0..3).all(|place| others.iter().all(|node| has_logged(node, place))));
        drop(others);
        configs.iter().try_for_each(|config| fs::remove_file(config.marker_path().unwrap()))?;
    } else {
        drop(nodes);
    }

    // Reading the first page of this fails just as a bad sector does.
    let file = configs[0].directory.join("data/tables/meta/0/CURRENT");
    fs::remove_file(&file).and(symlink("/proc/self/mem", &file))?;
    let (unreadable, _second) = (start(0), start(1));
    until(|| unreadable.watch.metrics.faults.get() > 3 || !file.is_symlink());
    assert!(file.is_symlink(), "it was set aside, though only one other node is up");
    let _third = start(2);
    until(|| unreadable.status().is_ready());
    assert!(!file.is_symlink());
    Ok(())
}
