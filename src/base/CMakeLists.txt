add_module(base Boost::headers fmt::fmt)
