"""Clients across rotations of transport and access keys, against real nodes with TLS."""

import subprocess

from test_devnet import BANKS, find_binary, open_client, pass_motion, run_command, run_devnet

import meridel


def test_old_and_new_clients_outlast_the_rotation_of_every_key(tmp_path):
    directory, processes = tmp_path / "devnet", {}
    with run_devnet(directory):
        pass

    def restart_node(bank):
        if bank in processes:
            processes[bank].terminate()
            processes[bank].wait()
        config = directory / "banks" / bank / "node.toml"
        processes[bank] = subprocess.Popen([find_binary(), "node", "--config", config])

    def rotate_key(bank, role):
        key, public_key = tmp_path / f"{bank}-{role}.key", tmp_path / f"{bank}-{role}.json"
        options = "--genesis", directory / "genesis.json", "--key-output", key, "--public-output", public_key
        run_command("keys", "rotate", "--bank", bank, "--role", role, *options)
        pass_motion(directory, "replace-key", public_key)
        key.replace(directory / "banks" / bank / "keys" / f"{role}.key")

    try:
        for bank in BANKS:
            node_config, client_config = (
                directory / "banks" / bank / f"{name}.toml" for name in ("node", "client")
            )
            node_config.write_text(
                node_config.read_text().replace("protect_loopback = false", "protect_loopback = true")
            )
            client_config.write_text("protect_loopback = true\n" + client_config.read_text())
            restart_node(bank)
        # No command uses the second bank's state directory, so only Python stores its member list.
        other_config = directory / "banks" / BANKS[1] / "client.toml"
        idle_client = open_client(directory)
        for epoch, bank in enumerate(BANKS, 1):
            rotate_key(bank, "transport")
            restart_node(bank)
            assert meridel.Client.from_config_file(other_config).get_status().epoch == epoch
        rotate_key(BANKS[0], "access")
        assert idle_client.get_status().epoch == len(BANKS) + 1
    finally:
        for process in processes.values():
            process.terminate()
            process.wait()
