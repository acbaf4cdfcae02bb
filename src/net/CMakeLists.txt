add_module(net Boost::headers fmt::fmt)
