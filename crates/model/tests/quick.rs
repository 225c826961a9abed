use meridel_model::{Size, list_checks};

#[test]
fn the_quick_models_are_safe_and_reach_their_milestones() {
    std::thread::scope(|scope| {
        for check in list_checks().into_iter().filter(|check| check.size == Size::Quick) {
            scope.spawn(move || check.run().unwrap_or_else(|failure| panic!("{}: {failure}", check.name)));
        }
    });
}
