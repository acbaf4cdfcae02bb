# The machine of dpdk.py, for run.sh: an IOMMU, and two cards of each model in the PCI slots from
# 0x10. A hub joins each card to one for the kernel, whose slot is 8 higher.
scenario_packages="dpdk ethtool librte-net-e1000-23 librte-net-virtio23 librte-net-vmxnet3-23"
kernel_options="intel_iommu=on iommu=pt"
machine_options=(-machine q35,kernel-irqchip=split -device intel-iommu,intremap=on,aw-bits=48)
slot=$((0x10))
readonly VIRTIO_CARD=virtio-net-pci,disable-legacy=on,iommu_platform=on
for model in "$VIRTIO_CARD"{,} e1000e{,} vmxnet3{,}; do
  for card in "$model,addr=$(printf %x $slot)" "$VIRTIO_CARD,addr=$(printf %x $((slot + 8)))"; do
    machine_options+=(-netdev "hubport,id=port${card##*=},hubid=$slot"
                      -device "$card,netdev=port${card##*=},romfile=")
  done
  slot=$((slot + 1))
done
