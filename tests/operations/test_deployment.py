"""The Dockerfile and the Kubernetes manifests, as far as is possible without a container engine."""

import re
import tomllib

import kubernetes_validate
import trustme
import yaml
from harness.lake import generate_history
from harness.processes import REPOSITORY, run_command, wait_until

DIRECTORY = REPOSITORY / "deploy/kubernetes"


def load_resources():
    names = yaml.safe_load((DIRECTORY / "kustomization.yaml").read_text())["resources"]
    return [item for name in names for item in yaml.safe_load_all((DIRECTORY / name).read_text())]


def load_stateful_set_spec():
    [stateful_set] = [item for item in load_resources() if item["kind"] == "StatefulSet"]
    return stateful_set["spec"]


def load_container():
    return load_stateful_set_spec()["template"]["spec"]["containers"][0]


def test_data_directory_is_on_a_persistent_volume():
    spec = load_stateful_set_spec()
    [name] = [claim["metadata"]["name"] for claim in spec["volumeClaimTemplates"]]
    [path] = re.findall(r"LAKESEEK_DATA_DIR=(\S+)", (REPOSITORY / "Dockerfile").read_text())
    assert {"name": name, "mountPath": path} in load_container()["volumeMounts"]
    assert name not in [volume["name"] for volume in spec["template"]["spec"]["volumes"]]


def test_manifests_match_the_kubernetes_schemas():
    optional_resources = yaml.safe_load_all((DIRECTORY / "optimize.yaml").read_text())
    for resource in [*load_resources(), *optional_resources]:
        assert kubernetes_validate.validate(resource, "1.34", strict=True) == "1.34"


def test_image_and_pod_set_only_variables_that_the_binary_reads():
    dockerfile = (REPOSITORY / "Dockerfile").read_text()
    container = load_container()
    names = set(re.findall(r"LAKESEEK_\w+", dockerfile + yaml.safe_dump(container["env"])))
    assert names < set(re.findall(r"LAKESEEK_\w+", run_command("serve", "--help").stdout))
    assert not re.search("format.if.empty", dockerfile + yaml.safe_dump(container), re.IGNORECASE)
    ports = [str(port["containerPort"]) for port in container["ports"]]
    assert re.findall(r"^ENV .*[:=](\d+)$", dockerfile, re.MULTILINE) == ports


def test_pod_configuration_passes_its_probes_and_serves(tmp_path, lake, start_cluster):
    container = load_container()
    volumes = {
        mount["name"]: tmp_path / mount["mountPath"][1:] for mount in container["volumeMounts"]
    }
    for directory in volumes.values():
        directory.mkdir(parents=True)
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    certificate = authority.issue_cert("localhost")
    certificate.cert_chain_pems[0].write_to_path(volumes["tls"] / "tls.crt")
    certificate.private_key_pem.write_to_path(volumes["tls"] / "tls.key")
    for name in "application", "monitoring":
        (volumes["tokens"] / name).write_text(name * 3)

    lake.create_table().append(generate_history(1))
    text = (DIRECTORY / "lakeseek.toml").read_text().replace('"/etc/', f'"{tmp_path}/etc/')
    cluster = start_cluster(tomllib.loads(text) | lake.build_config(), node_count=0)
    environment = {"LAKESEEK_ADVERTISE_HOST": "localhost", "LAKESEEK_ZONE": ""}
    for _ in range(2):
        node = cluster.add_node(environment=environment)
        node.ca_file = str(tmp_path / "ca.pem")
    cluster.wait_until_ready()
    for probe in "readinessProbe", "livenessProbe":
        wait_until(lambda probe=probe: node.send_get(container[probe]["httpGet"]["path"]).ok, probe)
    assert node.send_get("/v1/indexes/history/rows", key=7).status_code == 401
    assert node.get_rows(7, token="application" * 3)["row_count"] > 0
