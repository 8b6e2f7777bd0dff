"""`fedmatch site usage`."""

from fedmatch.cli.options import JsonFlag, NodeDirectory, print_json

EPILOG = "Example: fedmatch site usage --directory site"


def show_disk_usage(directory: NodeDirectory, as_json: JsonFlag = False) -> None:
    """Show what this site's files take on its disks, and how many runs are past the policy's retention_days."""
    from fedmatch.site.governance.usage import KINDS, measure_usage
    from fedmatch.site.storage.layout import load_layout
    from fedmatch.storage.limits import format_size

    usage = measure_usage(load_layout(directory))
    if as_json:
        print_json(usage)
        return
    directories = usage.directories.values()
    rows = {kind: [item.used_bytes[kind] for item in directories] for kind in KINDS}
    rows["total"] = [sum(item.used_bytes.values()) for item in directories]
    rows["free"] = [item.free_bytes for item in directories]
    print(" " * 12 + "".join(f"{name:>12}" for name in usage.directories))
    for kind, sizes in rows.items():
        print(f"{kind:<12}" + "".join(f"{format_size(size):>12}" for size in sizes))
    print(
        f"{usage.run_count:,} run(s): {usage.atlas_run_count:,} in an atlas, and {usage.expired_run_count:,} past the "
        "policy's retention_days, which the serving site removes."
    )
