"""Clients across rotations of transport and access keys, against real nodes with TLS."""

import ssl
import subprocess
from dataclasses import replace

from test_devnet import BANKS, find_binary, open_client, pass_motion, run_command, run_devnet

import meridel
from meridel.codec import decode
from meridel.formats import EpochLink
from meridel.primitives import U8


def test_the_rust_client_starts_from_the_epochs_that_python_has_stored(tmp_path):
    directory = tmp_path / "devnet"

    def read_state_file(bank, name):
        (path,) = (directory / "banks" / bank / "client-state").glob(f"*/{name}")
        return path.read_bytes()

    with run_devnet(directory):
        python_config, rust_config = (directory / "banks" / bank / "client.toml" for bank in BANKS[1:3])
        chain = open_client(directory).epoch_chain
        for epoch in range(2):
            pass_motion(
                directory, *build_rotation(tmp_path, directory, BANKS[3], ("access", "payment")[epoch])
            )
            meridel.Client.from_config_file(python_config).get_members()
            run_command("members", "--config", rust_config)
            for name in ("members.bin", "epoch-checkpoint.bin"):
                assert read_state_file(BANKS[1], name) == read_state_file(BANKS[2], name)
            # Each node has its own quorum of signatures on a link, so links are verified instead of compared.
            page = read_state_file(BANKS[1], f"epoch-links-{epoch:010}.bin")
            version, links = decode(tuple[U8, tuple[EpochLink, ...]], page)
            chain.add_links(links)
            assert (version, len(links), chain.get_newest().epoch) == (1, 1, epoch + 1)
        assert run_command("status", "--config", python_config)["epoch"] == 2


def build_rotation(key_directory, directory, bank, role):
    """Writes a new key, and returns the action of its motion."""
    key, public_key = key_directory / f"{bank}-{role}.key", key_directory / f"{bank}-{role}.json"
    options = "--genesis", directory / "genesis.json", "--key-output", key, "--public-output", public_key
    run_command("keys", "rotate", "--bank", bank, "--role", role, *options)
    return "replace-key", public_key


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
        pass_motion(directory, *build_rotation(tmp_path, directory, bank, role))
        (tmp_path / f"{bank}-{role}.key").replace(directory / "banks" / bank / "keys" / f"{role}.key")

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


def test_a_context_of_the_caller_presents_the_current_access_key(tmp_path):
    directory, processes = tmp_path / "devnet", []
    with run_devnet(directory):
        pass
    try:
        for bank in BANKS:
            config = directory / "banks" / bank / "node.toml"
            config.write_text(
                config.read_text().replace("protect_loopback = false", "protect_loopback = true")
            )
            processes.append(subprocess.Popen([find_binary(), "node", "--config", config]))
        context = ssl.create_default_context()
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        config = directory / "banks" / BANKS[0] / "client.toml"
        config.write_text("protect_loopback = true\n" + config.read_text())
        nodes = [replace(node, ssl_context=context) for node in open_client(directory).nodes]
        client = open_client(directory, nodes=nodes)
        assert client.get_status().epoch == 0
        pass_motion(directory, *build_rotation(tmp_path, directory, BANKS[0], "access"))
        (tmp_path / f"{BANKS[0]}-access.key").replace(config.parent / "keys" / "access.key")
        assert run_command("status", "--config", config)["epoch"] == 1
        assert client.get_status().epoch == 1
    finally:
        for process in processes:
            process.terminate()
            process.wait()
