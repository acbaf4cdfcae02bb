"""An alliance, formed and changed with the commands of the enrolment guide."""

from support.namespaces import enter_network_namespace
from support.program import run_zanmere

COMMAND_TIMEOUT_S = 60


def repeat_option(option, values):
    return [f"{option}={value}" for value in values]


def list_public_files(option, nodes):
    return repeat_option(option, (node.public_path for node in nodes))


class Alliance:
    """Creates and starts the registry. Its administrator works on `administrator_host`."""

    def __init__(self, directory, replicas, administrator_host):
        self.name, self.replicas, self.borders, self.parent = directory.name, replicas, [], None
        self.descriptor_path = directory / "alliance.toml"
        self._identity_directory = directory / "administrator"
        self._administrator_host = administrator_host
        public_path = directory / "administrator.toml"
        run_zanmere("identity", "create", self._identity_directory)
        run_zanmere("identity", "export", "admin", self._identity_directory, public_path)
        run_zanmere("alliance", "init", self.name, "--admin", "administrator", public_path,
                    *list_public_files("--replica", replicas),
                    "--data-directory", replicas[0].data_directory,
                    "--output", self.descriptor_path)
        for replica in replicas:
            replica.settings["alliance_file"] = self.descriptor_path
            replica.start()
        for replica in replicas:
            replica.wait_until_ready()

    def administer(self, *arguments, timeout_s=COMMAND_TIMEOUT_S, **options):
        with enter_network_namespace(self._administrator_host.namespace):
            return run_zanmere(*arguments, "--descriptor", self.descriptor_path, "--identity",
                               self._identity_directory, "--timeout", timeout_s, **options)

    def attach(self, parent, borders):
        self.parent, self.borders = parent, borders
        for border in borders:
            border.settings["alliance_file"] = self.descriptor_path
            border.settings["border"]["parent_alliance_file"] = parent.descriptor_path
            border.start()
        parent.administer("member", "add", self.name, "--child", self.descriptor_path,
                          *list_public_files("--router", borders))
        self.administer("alliance", "attach", parent.descriptor_path,
                        *list_public_files("--border", borders))

    def list_delegations(self):
        """Returns (alliance, participant name) for each level above this one, the root first."""
        return [*self.parent.list_delegations(), (self.parent, self.name)] if self.parent else []

    def add_member(self, site, *options):
        """Delegates the prefixes of `site` from the root down, and registers its routers."""
        for alliance, participant in self.list_delegations():
            alliance.administer("prefix", "add", participant, *site.prefixes, *options)
        self.administer("member", "add", site.name, *repeat_option("--prefix", site.prefixes),
                        *list_public_files("--router", (item.router for item in site.gateways)),
                        *options)

    def enrol(self, *sites):
        """Sets up the gateways of `sites`, adds them as members and waits until they are ready."""
        for site in sites:
            site.start_routers(self)
        for site in sites:
            self.add_member(site)
        for site in sites:
            site.wait_until_ready()
